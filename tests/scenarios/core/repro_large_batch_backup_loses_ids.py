# fixed:
"""The ids and texts of saved payments are lost, although they fit the backup at the payer's successors.

The payee is offline, and the payer pays it 4,200 times in one bulk request, which is about 100 KB of ids. The payer
then loses its disk. internals/recovery.md promises that it has its ids back even if the payee is still down, up to
512 KiB.

--control  Submits the same payments in two requests, so that no batch exceeds 4,096 payments.
"""

import time

from support.cluster import require_value, wait_until
from support.prelude import IS_CONTROL, create_cluster, get_member_status, list_events, run_reproduction
from support.steps import submit_saved_payment

PAYMENT_COUNT = 4_200


def submit_rows(node, payment_ids):
    rows = [{"id": payment_id, "payee": "member-1", "amount_minor": "1"} for payment_id in payment_ids]
    response = node.call_api("POST", "/v1/payments/bulk?wait=30s", {"payments": rows}, 40)
    statuses = {row.get("status") for row in response.body.get("data", [])}
    require_value(statuses == {"saved"}, f"every row is saved, got {statuses}")


def reproduce_bug():
    with create_cluster(member_count=7) as cluster:
        payer, payee = cluster.members[0][0], cluster.members[1][0]
        payee.kill()
        is_payee_absent = lambda: get_member_status(payer).get("absent_members") == ["member-1"]
        require_value(wait_until(is_payee_absent, 20), "the payer notices that the payee is offline")
        payment_ids = [f"p{index}" for index in range(PAYMENT_COUNT)]
        request_size = PAYMENT_COUNT // 2 if IS_CONTROL else PAYMENT_COUNT
        for start in range(0, PAYMENT_COUNT, request_size):
            submit_rows(payer, payment_ids[start : start + request_size])
        submit_saved_payment(payer, "later", "member-2", 1)
        time.sleep(3)

        payer.replace_disk()
        payer.start()
        require_value(wait_until(lambda: get_member_status(payer).get("accepting"), 60), "the payer recovers")
        if wait_until(lambda: get_member_status(payer).get("unrecovered") == [], 20):
            return None

        payee.start()
        get_balance = lambda: payee.call_api("GET", "/v1/balance").body
        is_feed_complete = lambda: (
            (balance := get_balance()).get("unreported_minor") == "0" and int(balance["saved_minor"]) > 100_000
        )
        require_value(wait_until(is_feed_complete, 100, 0.5), "the payee's feed is complete within 100 s")
        received_count = len({payment["id"] for payment in list_events(payee, "payment.received")} & {*payment_ids})
        ranges = [item["amount_minor"] for item in list_events(payee, "payment.missing_range")]
        return (
            f"the payee has {received_count} of {PAYMENT_COUNT} ids and missing ranges of {ranges}; "
            f"the payer answers {payer.get_payment_status(payment_ids[-1])} for the saved id {payment_ids[-1]}, "
            f"and waits on {payer.get_status().get('waiting_on')}"
        )


run_reproduction(reproduce_bug)
