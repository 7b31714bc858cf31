"""A receipt that POST /v1/receipts has accepted must put the payment's id and reference into the payee's feed.

All members are honest. Member 1 is down while member 3 pays it, exports the receipt, closes its account and stops. Member 1 returns and
imports the receipt at once. With --control, it imports the receipt only after the feed has reported payment.missing_range.
"""

from support.seals import *


def reproduce_fault():
    with Cluster(options=["--block-interval", "1s"], log_directory=os.environ.get("KUPARI_LOG_DIRECTORY")) as cluster:
        payer, payee = cluster.members[3][0], cluster.members[1][0]
        kill_member(cluster, 1)
        payment = submit_saved_payment(payer, "final-invoice", "member-1", 12345, reference="INV-77")
        receipt = payer.call_api("GET", f"/v1/receipts/member-3/{payment['sequence']}").body
        verify_receipt(cluster, receipt)
        close_account(cluster, 3)
        require_value(wait_until(lambda: cluster.get_account(3)["status"] == "closed", 30), "member 3 is closed")
        kill_member(cluster, 3)
        start_member(cluster, 1)
        require_value(
            wait_until(lambda: get_balance(payee).get("unreported_minor") == "12345", 20),
            "the payee has merged the payer's chain",
        )
        if IS_CONTROL:
            require_value(
                wait_until(lambda: list_events(payee, "payment.missing_range"), 80, 1), "the feed reports the range"
            )
        require_value(import_receipt(payee, receipt).status == 202, "the import is accepted")
        if wait_until(lambda: "final-invoice" in list_reported_ids(payee), 90, 1):
            return None
        lookup = payee.call_api("GET", f"/v1/receipts/member-3/{payment['sequence']}")
        return (
            f"90 s after the import got 202, the feed has no event with the payment's id, only payment.missing_range "
            f"{list_events(payee, 'payment.missing_range')}, and GET of that receipt gives {lookup.status}"
        )


run_reproduction(reproduce_fault)
