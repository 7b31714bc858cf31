"""A committed write survives while one node of its quorum keeps its disk.

One node of a pair is down, and the other accepts scheduled payments. It restarts, and its first read of the
log file fails once with EIO. The file is intact, and a second read would succeed. With --control, no read fails.
"""

import sys
import time

sys.dont_write_bytecode = True
from support.outside import *

PAYMENT_IDS = [f"scheduled-{index}" for index in range(5)]


def reproduce_fault():
    with Cluster(member_count=5, options=["--block-interval", "1s"]) as cluster:
        writer = require_value(cluster.find_leader(1), "member-1 has a leader")
        sibling = cluster.members[1][1 - writer.replica]
        sibling.kill()
        due_time = format_time(time.time() + 3600)
        for payment_id in PAYMENT_IDS:
            is_accepted = wait_until(
                lambda: writer.submit_payment(payment_id, "member-0", 100, process_after=due_time).status == 202, 40
            )
            require_value(is_accepted, f"{payment_id} is accepted")
        writer.kill()
        if IS_CONTROL:
            writer.start()
        else:
            log_files = require_value(find_log_files(writer, PAYMENT_IDS[-1]), "a log file has the payments")
            count_errors = start_with_read_errors(writer, log_files, "1")
            require_value(wait_until(count_errors, 20), "a read fails")
        sibling.start()
        require_value(cluster.wait_until_ready(cluster.members[1], 90), "the pair is ready again")
        statuses = [writer.get_payment_status(payment_id) for payment_id in PAYMENT_IDS]
        print(
            f"failed reads: {0 if IS_CONTROL else count_errors()}; statuses: {statuses}; warnings: {writer.get_status().get('warnings')}"
        )
        print("events:", [event["type"] for event in writer.read_feed() or []])
        if "not_found" in statuses:
            return f"{statuses.count('not_found')} of {len(PAYMENT_IDS)} payments that were accepted with 202 are lost, although no disk was damaged"
        require_value(set(statuses) == {"queued"}, "every lookup is answered")


report_verdict(reproduce_fault)
