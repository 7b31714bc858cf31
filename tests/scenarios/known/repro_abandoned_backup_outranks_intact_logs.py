# fixed:
# fixed: --one-intact
"""One node's backup from before a loss replaces the intact logs of both siblings.

The clock of node 0 is one hour ahead during its first run only. The member then loses all disks and accepts a payment. Later all
three nodes restart, node 2 from the old backup. `--control` keeps the clock correct. With `--one-intact`, node 1 loses its disk too.
"""

from support.prelude import *


def reproduce_bug():
    cluster = create_cluster(replica_count=3)
    nodes = cluster.members[0]
    start_with_faketime(cluster, nodes[0], "+0" if IS_CONTROL else "+1h")
    with cluster:
        backup_directory = create_backup(cluster, nodes[2])
        for node in nodes:
            node.replace_disk()
        start_member(cluster, 0)
        response = nodes[0].submit_payment("scheduled", "member-1", 700, process_after=format_time(time.time() + 86400))
        require_value(response.status == 202, f"the payment is accepted, got {response.body}")
        time.sleep(3)
        kill_member(cluster, 0)
        restore_node(cluster, nodes[2], backup_directory)
        if "--one-intact" in sys.argv:
            nodes[1].replace_disk()
        start_member(cluster, 0)
        status = nodes[0].get_payment_status("scheduled")
        print_log(f"status={status} rollback_count={len(list_events(nodes[0], 'member.rolled_back'))}")
        if status == "not_found":
            return "a payment that got 202 is not_found, although an intact disk had it"
        require_value(status == "queued", f"the payment is queued, got {status}")


run_reproduction(reproduce_bug)
