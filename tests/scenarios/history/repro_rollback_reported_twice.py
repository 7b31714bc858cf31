"""Only rollbacks are reported as such, so one restore gives one `member.rolled_back`.

Member 0 is restored while it is cut off, and restarts with its intact disks before the partition ends.

--control omits that restart.
"""

import sys
import time

sys.dont_write_bytecode = True
from support.fault_cluster import (
    Cluster,
    create_backup,
    kill_member,
    require_value,
    restore_node,
    run_reproduction,
    start_member,
    submit_saved_payment,
    wait_until,
)


def reproduce_fault():
    with Cluster(options=["--block-interval", "500ms"]) as cluster:
        nodes = cluster.members[0]
        backup_directory = create_backup(cluster, nodes[0])
        submit_saved_payment(nodes[0], "invoice", "member-1", 700)
        cluster.partition_members([0], [1, 2, 3])
        kill_member(cluster, 0)
        for node in nodes:
            restore_node(cluster, node, backup_directory)
            node.start()
        require_value(wait_until(lambda: cluster.find_leader(0), 20), "member 0 has a leader")
        time.sleep(2)
        if "--control" not in sys.argv:
            kill_member(cluster, 0)
        cluster.partition_members()
        start_member(cluster, 0)
        event_count = sum(event["type"] == "member.rolled_back" for event in nodes[0].read_feed())
        return f"one restore gave {event_count} member.rolled_back events" if event_count != 1 else None


run_reproduction(reproduce_fault)
