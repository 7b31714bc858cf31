"""A payment made after a rollback has ended must get an event within 60 s, even if its payer has left.

All members are honest. Member 1 is restored from a backup and recovers completely. Later it is partitioned while member 3 pays it,
closes its account and stops. Member 1 then imports the receipt. With --control, member 1 restarts with intact disks instead.
"""

from support.seals import *

AMOUNT = 12345


def reproduce_fault():
    with Cluster(
        options=["--block-interval", "1s", "--replicas", "3"], log_directory=os.environ.get("KUPARI_LOG_DIRECTORY")
    ) as cluster:
        payer, payee = cluster.members[3][0], cluster.members[1][0]
        if IS_CONTROL:
            kill_member(cluster, 1)
            start_member(cluster, 1)
        else:
            restore_member(cluster, 1, create_backup(cluster, payee))
        require_value(
            wait_until(lambda: (payee.get_status().get("member_status") or {}).get("abstained_payer_count") == 0, 30),
            "no abstention remains",
        )
        submit_saved_payment(payer, "earlier", "member-1", 1)
        require_value(
            wait_until(lambda: "earlier" in list_reported_ids(payee), 20), "the feed is complete after the recovery"
        )
        cluster.partition_members([1], [0, 2, 3])
        time.sleep(1)
        payment = submit_saved_payment(payer, "final-invoice", "member-1", AMOUNT)
        receipt = payer.call_api("GET", f"/v1/receipts/member-3/{payment['sequence']}").body
        close_account(cluster, 3)
        require_value(wait_until(lambda: cluster.get_account(3)["status"] == "closed", 30), "member 3 is closed")
        kill_member(cluster, 3)
        cluster.partition_members()
        require_value(cluster.wait_until_ready(cluster.members[1], 30), "the payee is ready")

        def has_event():
            return "final-invoice" in list_reported_ids(payee) or list_events(payee, "payment.missing_range")

        if wait_until(has_event, 100, 1):
            return None
        import_receipt(payee, receipt)
        outcome = (
            "only an imported receipt gave it one"
            if wait_until(has_event, 25, 1)
            else "an imported receipt changed nothing in 25 s more"
        )
        return f"the settled payment had no event after 100 s, and {outcome}; unreported_minor is {get_balance(payee).get('unreported_minor')}"


run_reproduction(reproduce_fault)
