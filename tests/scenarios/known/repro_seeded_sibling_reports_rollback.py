"""A pair reports a rollback and holds its queue, although its sole writer's disk is intact.

Node 1 of a pair dies, and node 0 writes alone. The operator stops node 0, backs it up, restores that backup
as the new node 1, and starts both. `--control` starts node 1 with an empty disk instead.
"""

import signal
import sys

sys.dont_write_bytecode = True
from support.prelude import *


def reproduce_bug():
    with create_cluster(replica_count=2) as cluster:
        writer, sibling = cluster.members[0]
        sibling.replace_disk()
        require_value(
            wait_until(lambda: writer.submit_payment("first", "member-1", 5, wait=2).status == 201, 30),
            "the sole writer pays",
        )
        response = writer.submit_payment("scheduled", "member-1", 700, process_after=format_time(time.time() + 8))
        require_value(response.status == 202, "the payment is accepted")
        writer.send_signal(signal.SIGTERM)
        writer.process.wait(10)
        writer.kill()
        if not IS_CONTROL:
            restore_node(cluster, sibling, create_backup(cluster, writer))
        start_member(cluster, 0)
        wait_until(lambda: writer.get_payment_status("scheduled") in PAID_STATUSES, 15, 0.5)
        payment, rollback_count = get_payment(writer, "scheduled"), len(list_events(writer, "member.rolled_back"))
        if rollback_count:
            return f"no write was lost, but the feed has member.rolled_back, and a due payment waits on {payment.get('waiting_on')}"
        require_value(payment.get("status") in PAID_STATUSES, f"the payment is saved, got {payment}")


run_reproduction(reproduce_bug)
