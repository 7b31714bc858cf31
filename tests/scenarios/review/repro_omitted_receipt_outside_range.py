# fixed: --legacy
# fixed: --sequences
# fixed: --sequences --legacy
"""A client credits a dishonest payer's certified total, although a range's sequence numbers omit one of its payments.

The dishonest member pays member-0 three times while that is down. The others restart, so member-0 gets only the total. The payer
answers its queries with the second receipt alone. With --control, it answers with the first.
With --sequences, each `payment.missing_range` must also contain the payments whose sum it reports.
With --legacy, the batches have format 2.
"""

import sys

sys.dont_write_bytecode = True
from support.dishonest_member import (
    IS_CONTROL,
    DishonestCluster,
    print_log,
    require_value,
    run_reproduction,
    wait_until,
)
from support.feed_totals import credit_events

AMOUNTS = [1, 20, 300]


def reproduce_fault():
    with DishonestCluster(7, ["--replicas", "1", "--block-interval", "1s"]) as cluster:
        payee, *endorsers = cluster.nodes
        positions = [cluster.append_batch(0, is_legacy="--legacy" in sys.argv)]
        payee.kill()
        cluster.honest_members.remove(0)
        for amount in AMOUNTS:
            fields = {"payments": [[0, amount]], "remittance_groups": [[{"id": str(amount)}]]}
            positions.append(cluster.append_batch(positions[-1], **fields))
        # A lock on this skip is durable only together with the certificates before it.
        cluster.append_batch(positions[-1])
        for node in endorsers:
            node.kill()
        cluster.send_command("start_answering_queries", batch=positions[1 if IS_CONTROL else 2], chunk_count=1)
        for node in cluster.nodes:
            node.start()

        def list_ranges():
            return [event["data"] for event in payee.read_feed() or [] if event["type"] == "payment.missing_range"]

        require_value(wait_until(list_ranges, 150, 1), "the feed reports a range")
        # The omitted payment and the last one each have a timeout.
        wait_until(lambda: sum(credit_events(payee.read_feed() or []).values()) >= sum(AMOUNTS), 90, 1)
        ranges = list_ranges()
        events = require_value(wait_until(payee.read_feed, 20), "the feed is readable")
        print_log([(event["type"], event["data"]) for event in events])
        if (credited := sum(credit_events(events).values())) != sum(AMOUNTS):
            return f"the client credits {credited}, expected {sum(AMOUNTS)}"
        for reported in ranges if "--sequences" in sys.argv else []:
            first, last = int(reported["first_sequence"]), int(reported["last_sequence"])
            expected = sum(AMOUNTS[first - 1 : last])
            if int(reported["amount_minor"]) != expected:
                return (
                    f"the range from {first} to {last} has the amount {reported['amount_minor']}, expected {expected}"
                )


run_reproduction(reproduce_fault)
