"""`kupari restore` reports a rollback and holds the queue if too few nodes kept their disks to rule out a loss.

Member 0 has three nodes, a scheduled payment and a backup. One follower stops. While the member is cut off, a client cancels
the payment. The two running nodes are then restored from the backup with `kupari restore`, and all three start.

--control restores the stopped follower too.
"""

import sys
import time

sys.dont_write_bytecode = True
from support.fault_cluster import (
    Cluster,
    create_backup,
    format_time,
    kill_member,
    require_value,
    restore_node,
    run_reproduction,
    start_member,
)


def reproduce_fault():
    with Cluster(options=["--block-interval", "500ms"]) as cluster:
        nodes, leader = cluster.members[0], require_value(cluster.find_leader(0), "member 0 has a leader")
        stopped_node, due_time = next(node for node in nodes if node is not leader), time.time() + 20
        require_value(
            leader.submit_payment("invoice", "member-1", 700, process_after=format_time(due_time)).status == 202,
            "the payment is queued",
        )
        time.sleep(1)
        backup_directory = create_backup(cluster, leader)
        time.sleep(2)
        stopped_node.kill()
        cluster.partition_members([0], [1, 2, 3])
        time.sleep(3)
        require_value(leader.cancel_without_quorum("invoice"), "the payment is cancelled")

        kill_member(cluster, 0)
        cluster.partition_members()
        for node in nodes:
            if node is not stopped_node or "--control" in sys.argv:
                restore_node(cluster, node, backup_directory)
        start_member(cluster, 0)
        time.sleep(max(0, due_time - time.time()) + 4)
        is_reported = any(event["type"] == "member.rolled_back" for event in leader.read_feed())
        is_received = any(event["type"] == "payment.received" for event in cluster.members[1][0].read_feed())
        print(f"status {leader.get_payment_status('invoice')!r}, member.rolled_back in the feed: {is_reported}")
        return "the cancelled payment is paid without a confirmation or a retry" if is_received else None


run_reproduction(reproduce_fault)
