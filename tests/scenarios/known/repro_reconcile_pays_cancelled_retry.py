"""A member loses its disk after more failures than the others keep. A delayed retry of a cancelled id is held, and the
runbook's `kupari reconcile` with the member's own name then pays it, although no client sends it again.

`--control` has 4,000 refusals instead of 36,000.
"""

from support.prelude import *


def refuse_payments(node, count):
    for start in range(0, count, 4000):
        rows = [
            {
                "id": f"row-{index}",
                "payee": "member-2",
                "amount_minor": str(2 * DEPOSIT),
                "on_insufficient_funds": "refuse",
            }
            for index in range(start, start + 4000)
        ]
        results = node.call_api("POST", "/v1/payments/bulk?wait=20s", rows, 30).body["data"]
        require_value(all(result.get("status") == "refused" for result in results), "every row is refused")


def reproduce_bug():
    with create_cluster() as cluster:
        cluster.expects_lost_ids = True
        node, payee = cluster.nodes[:2]
        require_value(cancel_payment(node, "cancelled").status == 404, "the cancellation gets 404")
        refuse_payments(node, 4000 if IS_CONTROL else 36000)
        require_value(wait_until(lambda: cancel_payment(node, "last").status == 404, 20), "a quorum has the log")
        node.replace_disk()
        start_member(cluster, 0)
        for payment_id in ("cancelled", "new"):
            body = node.submit_payment(payment_id, "member-1", 700, wait=1).body
            print_log(payment_id, body.get("status"), body.get("waiting_on"))
        print_log("warnings:", node.get_status().get("warnings"))
        require_value(node.call_api("POST", "/v1/unrecovered/member-0/reconcile").status == 202, "reconcile gets 202")
        # The member cannot distinguish the two held ids, so "new" needs a confirmation. A later id needs none.
        node.call_api("POST", "/v1/payments/new/confirm")
        node.submit_payment("later", "member-1", 700)
        is_new_paid = wait_until(lambda: {"new", "later"} <= set(list_received_ids(payee)), 10, 0.5)
        if "cancelled" in list_received_ids(payee):
            return "reconcile paid an id whose cancellation got 404, without a confirmation or a later request"
        if not is_new_paid:
            return f"of the ids new and later, the payee has {list_received_ids(payee)} 10 s after reconcile"


run_reproduction(reproduce_bug)
