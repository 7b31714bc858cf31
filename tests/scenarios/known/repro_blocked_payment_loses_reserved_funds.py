"""A later `low` payment takes the funds of a funded `high` one that waits for another payment's refusal.

docs/queue.md: "A funded payment keeps its funds during that wait." A scan reserves the amount of a newly blocked
payment before those that earlier scans blocked, so the earlier reservation fails and is dropped.
The ledger is paused, so the funds check takes 5 s. `--control` submits the two `low` payments in separate requests.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.nodes[0]
        submit_saved_payment(cluster.members[2][0], "warm-up", "member-3", 1)
        cluster.ledger.pause()
        node.submit_payment("unfunded", "member-1", 100 * DEPOSIT, priority="high", on_insufficient_funds="refuse")
        response = node.submit_payment("rent", "member-1", DEPOSIT * 9 // 10, priority="high")
        require_value(response.status == 202, "rent is queued")
        # No response shows when a scan has blocked the payment.
        time.sleep(0.5)
        fields = {"payee": "member-2", "amount_minor": str(DEPOSIT // 5), "priority": "low"}
        rows = [{"id": "fee", **fields}, {"id": "toll", "expires_at": format_time(time.time() + 2.9), **fields}]
        for request_rows in [rows[:1], rows[1:]] if IS_CONTROL else [rows]:
            require_value(
                node.call_api("POST", "/v1/payments/bulk", request_rows).status == 200, "the rows are accepted"
            )
        require_value(node.get_payment_status("unfunded") == "queued", "the funds check is still open")
        require_value(wait_until(lambda: node.get_payment_status("unfunded") == "refused", 20), "the check ends")
        if not wait_until(lambda: node.get_payment_status("rent") in PAID_STATUSES, 10):
            statuses = {payment_id: node.get_payment_status(payment_id) for payment_id in ("rent", "fee", "toll")}
            return f"rent was funded, first and high, but the statuses are {statuses}"


run_reproduction(reproduce_bug)
