"""One restore gives one `member.rolled_back` event, also if the member restarts during step 3 of its recovery.

Only member 1 locks the last batch of member 0. Member 0 is restored while member 1 is unreachable, finishes step 1 and waits for
a quorum on its skip. It then restarts with its intact disk, and member 1 is reachable again. `--control` omits that restart.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.nodes[0]
        submit_saved_payment(node, "first", "member-1", 5)
        backup_directory = create_backup(cluster, node)
        for other in cluster.nodes[2:]:
            other.pause()
        status = node.submit_payment("forgotten", "member-1", 7, wait=4).body.get("status")
        require_value(status == "pending", f"the payment is pending, got {status}")
        for other in [node, *cluster.nodes[2:]]:
            other.kill()
        cluster.partition_members([1], [0, 2, 3])
        restore_node(cluster, node, backup_directory)
        for other in cluster.nodes:
            other.start()
        require_value(wait_until(lambda: "skip" in str(node.get_status().get("waiting_on")), 30), "step 1 ends")
        require_value(len(list_events(node, "member.rolled_back")) == 1, "the restore is reported")
        if not IS_CONTROL:
            node.kill()
        cluster.partition_members()
        time.sleep(3)
        node.start()
        require_value(cluster.wait_until_ready([node], 100), "member 0 recovers")
        event_count = len(list_events(node, "member.rolled_back"))
        if event_count != 1:
            return f"the feed has {event_count} member.rolled_back events for one restore"


run_reproduction(reproduce_bug)
