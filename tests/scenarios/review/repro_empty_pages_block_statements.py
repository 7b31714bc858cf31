"""After 60 s without details, the payee's feed reports a payment's amount and its statement can be exported.

The dishonest member certifies a skip of 524,288 sequence numbers, pays member-0 0.01 and withholds the remittance. Every 20 s it answers
one receipt query with an empty page that is one sequence number long. An honest payment is in the same statement.
With --control, the empty pages have the length 0. --seconds N changes the timeout from 140 s.
"""

import sys
import time

sys.dont_write_bytecode = True
from support.dishonest_member import (
    IS_CONTROL,
    DishonestCluster,
    print_log,
    require_value,
    run_reproduction,
    wait_until,
)

TIMEOUT = int(sys.argv[sys.argv.index("--seconds") + 1]) if "--seconds" in sys.argv else 140
HONEST_AMOUNT, DISHONEST_AMOUNT = 50_000, 1


def sum_credits(node):
    events = node.read_feed() or []
    return sum(
        int(event["data"]["amount_minor"])
        for event in events
        if event["type"] in ("payment.received", "payment.missing_range")
    )


def reproduce_fault():
    with DishonestCluster(4, ["--block-interval", "1s"]) as cluster:
        payee = cluster.members[0][0]
        cluster.send_command("start_answering_queries", step=0 if IS_CONTROL else 1, interval_ms=20_000)
        skip = cluster.append_batch(0, sequence_count=524_288)
        cluster.append_batch(skip, payments=[[0, DISHONEST_AMOUNT]], remittance_groups=[[{"id": "withheld"}]])
        start = time.monotonic()
        require_value(
            cluster.members[1][0].submit_payment("honest", "member-0", HONEST_AMOUNT, wait=20).status == 201,
            "the honest payment is saved",
        )
        result = cluster.run_command("settle", "--config", payee.config_file)
        require_value(result.returncode == 0, f"kupari settle succeeds: {result.stderr}")
        summaries = require_value(
            wait_until(lambda: payee.call_api("GET", "/v1/statements").body.get("data"), 30, 0.5),
            "a statement is listed",
        )
        require_value(
            int(summaries[0]["received_minor"]) == HONEST_AMOUNT + DISHONEST_AMOUNT,
            f"the statement has both payments: {summaries}",
        )
        path = f"/v1/statements/{summaries[0]['number']}"

        def is_complete():
            return (
                sum_credits(payee) == HONEST_AMOUNT + DISHONEST_AMOUNT
                and payee.call_api("GET", path, timeout=10).status == 200
            )

        if wait_until(is_complete, TIMEOUT - (time.monotonic() - start), 1):
            return print_log(
                f"the feed and the statement were complete {time.monotonic() - start:.0f} s after the payment"
            )
        responses = [node.call_api("GET", path, timeout=10) for node in cluster.members[0]]
        require_value(all(node.is_ready() for node in cluster.members[0]), "the payee's nodes are ready")
        return (
            f"{time.monotonic() - start:.0f} s after the payment, the feed credits {sum_credits(payee)} of {HONEST_AMOUNT + DISHONEST_AMOUNT}, and "
            f"GET {path} gives {[response.status for response in responses]}: {responses[0].body.get('detail')}"
        )


run_reproduction(reproduce_fault)
