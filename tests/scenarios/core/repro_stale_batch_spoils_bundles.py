"""Byzantine payers must not be able to spoil nearly every bundle of every honest aggregator.

No honest node fails. Each Byzantine member extends its own chain by valid pairs of skips, without signing any conflict, and leaves two
honest members out. It submits the first skip of each pair to the other honest members for bundling, publishes only the certificate of
the second, and endorses no honest bundle. With --control, it does the same but submits nothing for bundling.
"""

import os
import sys
import threading
import time

sys.dont_write_bytecode = True
from support.coalition import (
    IS_CONTROL,
    ByzantineCluster,
    get_waiting_reason,
    print_log,
    require_value,
    run_reproduction,
)

DURATION_SECONDS = int(os.environ.get("DURATION_SECONDS", "40"))
MAX_FINALITY_SECONDS = 5
MEMBER_COUNT = int(os.environ.get("MEMBER_COUNT", "10"))
EXCLUDED_COUNT = 2


def send_payments(node, payee, stop_event, intervals):
    """Pays one payment after another, and appends the start and end time of each to `intervals`."""
    while not stop_event.is_set():
        interval, payment_id = [time.monotonic(), None], f"payment-{len(intervals)}"
        intervals.append(interval)
        while node.submit_payment(payment_id, payee, 100, wait=2).status != 201:
            time.sleep(0.05)
        interval[1] = time.monotonic()
        time.sleep(0.1)


def reproduce_fault():
    with ByzantineCluster(
        MEMBER_COUNT, (MEMBER_COUNT - 1) // 3, ["--block-interval", "1s", "--replicas", "2"]
    ) as cluster:
        honest_members, stop_event = cluster.honest_members, threading.Event()
        heads = [cluster.open_chain(member) for member in cluster.byzantine_members]
        cluster.send_command("set_endorsing", value=False)
        require_value(
            cluster.members[0][0].submit_payment("before", "member-1", 100, wait=20).status == 201,
            "the honest members alone certify a payment",
        )
        for index, head in enumerate(heads):
            excluded_members = [
                (index * EXCLUDED_COUNT + offset) % len(honest_members) for offset in range(EXCLUDED_COUNT)
            ]
            endorsers = [member for member in honest_members if member not in excluded_members]
            cluster.send_command(
                "start_advancing_by_pairs",
                batch=head,
                recipients=endorsers,
                aggregators=[] if IS_CONTROL else endorsers,
                interval_ms=20,
            )
        time.sleep(3)
        intervals = {member: [] for member in honest_members}
        threads = [
            threading.Thread(
                target=send_payments,
                daemon=True,
                args=(
                    cluster.members[member][0],
                    f"member-{(member + 1) % len(honest_members)}",
                    stop_event,
                    intervals[member],
                ),
            )
            for member in honest_members
        ]
        for thread in threads:
            thread.start()
        first_count = cluster.send_command("count_certificates")
        time.sleep(DURATION_SECONDS)
        stop_event.set()
        end_time, reason = time.monotonic(), get_waiting_reason(cluster.members[0][0])
        rows = [tuple(interval) for member in honest_members for interval in intervals[member]]
        durations, saved_count = (
            sorted((end or end_time) - start for start, end in rows),
            sum(end is not None for _, end in rows),
        )
        print_log(
            f"{(cluster.send_command('count_certificates') - first_count) / DURATION_SECONDS:.0f} Byzantine skips/s"
        )
        cluster.send_command("stop_tasks")
        for thread in threads:
            thread.join(max(0, end_time + 30 - time.monotonic()))
        print_log(
            f"{sum(thread.is_alive() for thread in threads)} payments are unfinished {time.monotonic() - end_time:.1f} s after the Byzantine members stopped"
        )
        summary = (
            f"{len(honest_members)} honest payers saved {saved_count} payments in {DURATION_SECONDS} s; "
            f"the median wait was {durations[len(durations) // 2]:.2f} s and the longest {durations[-1]:.1f} s"
        )
        if durations[-1] > MAX_FINALITY_SECONDS:
            return f"{summary}; member 0 waits on {reason!r}"
        print_log(summary)


run_reproduction(reproduce_fault)
