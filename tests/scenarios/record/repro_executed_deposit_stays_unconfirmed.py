"""A client that polls `POST /v1/deposits` with `wait=0s` gets 202 indefinitely, although a block has executed the deposit.

docs/api.md: "The call answers 201 once a block has executed the deposit. If it answers 202, repeat it."
The client repeats the request every 0.5 s for five blocks after the execution. `--control` repeats it with `wait=10s`.
"""

import collections
import time

from record_cluster import Cluster, require_value, run_reproduction, wait_until

OPENING_DEPOSIT, AMOUNT, BLOCK_SECONDS = 1000, 50000, 3


def reproduce_bug(is_control):
    with Cluster(
        [OPENING_DEPOSIT] * 4, [2] * 4, ["--block-interval", f"{BLOCK_SECONDS}s"], has_proxies=False
    ) as cluster:
        node, body = cluster.members[0][0], {"id": "top-up-1", "amount_minor": str(AMOUNT)}
        first = node.call_api("POST", "/v1/deposits?wait=30s", body, 50)
        require_value(first.status == 201, f"the first request gets 201: {first.body}")
        require_value(
            wait_until(lambda: any(it["type"] == "account.deposited" for it in node.read_feed() or []), 10),
            "the node's feed reports the deposit",
        )
        answers, deadline = [], time.monotonic() + 5 * BLOCK_SECONDS
        while time.monotonic() < deadline:
            time.sleep(0.5)
            answers.append(node.call_api("POST", f"/v1/deposits?wait={10 * is_control}s", body, 30))
        status_counts = collections.Counter(it.status for it in answers)
        print("first:", first.body, "repeats:", dict(status_counts), "last:", answers[-1].body)
        require_value(set(status_counts) <= {201, 202}, "every repeat gets 201 or 202")
        if status_counts[202]:
            return (
                f"{status_counts[202]} of {len(answers)} repeats of an executed deposit get 202 without a ledger_height"
            )


run_reproduction(reproduce_bug)
