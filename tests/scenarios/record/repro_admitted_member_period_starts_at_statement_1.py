# fixed:
"""The period export of an admitted firm says that it starts with statement 1, which that firm does not have.

Its camt.053 `Stmt/Id` also names the range from 1. `--control` exports the period of a founder.
"""

import re
import time

from record_cluster import Cluster, format_time, require_value, run_reproduction, wait_until


def reproduce_bug(is_control):
    with Cluster(
        [10**6] * 4, [2] * 5, ["--block-interval", "500ms", "--settlement-interval", "2s"], has_proxies=False
    ) as cluster:

        def settle_payment(payment_id, payee):
            body, node = {"id": payment_id, "payee": payee, "amount_minor": "500"}, cluster.members[0][0]
            require_value(
                wait_until(lambda: node.call_api("POST", "/v1/payments", body).body["status"] == "settled", 30),
                "the payment settles",
            )

        settle_payment("before-1", "member-1"), settle_payment("before-2", "member-1")
        cluster.start_joiner(4, cluster.admit_joiner(4))
        settle_payment("after", "member-4")
        node, day = cluster.members[0 if is_control else 4][0], format_time(time.time())[:10]
        numbers = require_value(
            wait_until(
                lambda: [it["number"] for it in node.call_api("GET", "/v1/statements").body.get("data", [])], 20
            ),
            "a statement is listed",
        )
        path = f"/v1/period-statement?from={day}&to={day}"
        first_number = node.call_api("GET", path).body["summary"]["first_number"]
        camt_id = re.search(
            rb"<Stmt><Id>(.*?)<", node.call_api("GET", f"/v1/statements/{min(numbers)}?format=camt053").raw
        )[1]
        print(
            "statements:",
            numbers,
            "period's first_number:",
            first_number,
            "camt.053 id of the first statement:",
            camt_id,
        )
        if first_number != min(numbers):
            return f"first_number is {first_number}, but the first statement is {min(numbers)}"


run_reproduction(reproduce_bug)
