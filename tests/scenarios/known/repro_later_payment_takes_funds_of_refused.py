"""A `high` payment with `refuse` is refused right after its deposit, because a later `low` one takes the funds.

docs/queue.md offers the funds to `high` first, and a refusal "counts every deposit ... from before the payment was due".
Each round deposits 1.00 and then submits both payments in one request. `--control` waits until the balance shows the deposit.
"""

from support.prelude import *

ROUND_COUNT = 12


def reproduce_bug():
    with create_cluster(replica_count=2) as cluster:
        node, outcomes = cluster.members[0][0], []
        for index in range(ROUND_COUNT):
            require_value(cluster.submit_deposit(0, 100, f"top-up-{index}"), "the deposit is confirmed")
            balance = DEPOSIT + 100
            if IS_CONTROL:
                require_value(wait_until(lambda: get_saved_balance(node) == DEPOSIT + 100, 10), "the deposit arrives")
            fields = {"payee": "member-1", "on_insufficient_funds": "refuse"}
            rows = [
                {"id": f"rent-{index}", "amount_minor": str(balance), "priority": "high", **fields},
                {"id": f"fee-{index}", "amount_minor": "1", "priority": "low", **fields},
            ]
            response = node.call_api("POST", "/v1/payments/bulk?wait=20s", {"payments": rows}, 30)
            require_value(response.status == 200, f"the request succeeds: {response.body}")
            is_paid = [node.get_payment_status(row["id"]) in PAID_STATUSES for row in rows]
            require_value(is_paid[0] != is_paid[1], "exactly one payment is paid")
            outcomes.append(is_paid[0])
            if is_paid[0]:
                submit_saved_payment(cluster.members[1][0], f"refund-{index}", "member-0", DEPOSIT)
            else:
                submit_saved_payment(node, f"rest-{index}", "member-1", 99)
            require_value(wait_until(lambda: get_saved_balance(node) == DEPOSIT, 10), "the balance is reset")
        if not all(outcomes):
            return f"{outcomes.count(False)} of {ROUND_COUNT} funded high payments are refused, and the low one is paid"


run_reproduction(reproduce_bug)
