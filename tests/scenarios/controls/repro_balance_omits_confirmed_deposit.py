"""`GET /v1/balance` omits a deposit that the same node has answered with 201.

No fault is injected. With --control, each read follows its deposit by one second.
"""

from access_steps import *

AMOUNT = 100


def reproduce_bug():
    with create_cluster(replica_count=2) as cluster:
        node, stale_count, attempt_count = cluster.members[0][0], 0, 10 if IS_CONTROL else 30
        for index in range(attempt_count):
            response = node.call_api(
                "POST", "/v1/deposits", {"id": f"deposit-{index}", "amount_minor": str(AMOUNT)}, 20
            )
            require_value(response.status == 201, f"the deposit is executed, got {response.body}")
            time.sleep(1 if IS_CONTROL else 0)
            balance = node.call_api("GET", "/v1/balance", timeout=20)
            require_value(balance.status == 200, f"the balance is readable, got {balance.body}")
            stale_count += int(balance.body["saved_minor"]) < DEPOSIT + (index + 1) * AMOUNT
        if stale_count:
            return (
                f"{stale_count} of {attempt_count} balances lack the deposit that was confirmed before the read began"
            )


run_reproduction(reproduce_bug)
