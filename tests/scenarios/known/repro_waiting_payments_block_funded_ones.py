"""Unfunded payments fill the queue and a funded one is rejected; `low` payments starve a `high` one.

Only the first breaks a promise, so it alone decides the verdict. `--control` queues 10,000 fewer rows, and sends no `low` payments.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster:
        node, starved_node, source = cluster.nodes[:3]
        submit_saved_payment(starved_node, "drain", "member-2", DEPOSIT)
        starved_node.submit_payment(
            "large", "member-3", 1000, priority="high", expires_at=format_time(time.time() + 10)
        )
        for index in range(30):
            if not IS_CONTROL:
                starved_node.submit_payment(f"small-{index}", "member-3", 100, priority="low")
            submit_saved_payment(source, f"income-{index}", "member-1", 100)
        wait_until(lambda: starved_node.get_payment_status("large") not in ("queued", "pending"), 15)
        print_log("a high payment of 1000, after receipts of 3000:", starved_node.get_payment_status("large"))
        for request_index in range(24 if IS_CONTROL else 25):
            rows = [
                {"id": f"{request_index}-{index}", "payee": "member-1", "amount_minor": str(2 * DEPOSIT)}
                for index in range(10000)
            ]
            require_value(
                wait_until(lambda: node.call_api("POST", "/v1/payments/bulk", rows, 30).status // 100 == 2, 30, 1),
                "the bulk request succeeds",
            )
        if not wait_until(
            lambda: node.submit_payment("funded", "member-2", 5, wait=5, priority="high").status == 201, 10, 1
        ):
            response = node.submit_payment("funded", "member-2", 5, priority="high")
            return f"a funded high payment gets {response.status} {response.body.get('code')}"


run_reproduction(reproduce_bug)
