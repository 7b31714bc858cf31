"""`kupari restore` on a whole write quorum reports a rollback, also for changes made without a network quorum.

Node 0.2 is stopped after a backup. Nodes 0.0 and 0.1, cut off from the other members, then acknowledge the
cancellation of an unfunded payment. Both are restored with `kupari restore`, and all three nodes start.
The cancelled payment must not be paid after a deposit. `--control` stops node 0.2 before the backup,
so that its log is the older one.
"""

import time

from support.operator_cluster import *


def reproduce_fault():
    with Cluster(options=["--block-interval", "500ms", "--deposit", "100000"]) as cluster:
        nodes = cluster.members[0]
        leader = require_value(cluster.find_leader(0), "member 0 has a leader")
        stopped_node = next(node for node in reversed(nodes) if node is not leader)
        require_value(leader.submit_payment("unfunded", "member-1", 150_000).status == 202, "the payment is queued")
        time.sleep(2)
        if IS_CONTROL:
            stop_node(stopped_node)
            time.sleep(2)
        backup_directory = create_backup(cluster, leader)
        time.sleep(2)
        stop_node(stopped_node)
        cluster.partition_members([0], [1, 2, 3])
        time.sleep(1)
        require_value(wait_until(lambda: leader.cancel_without_quorum("unfunded"), 20), "the payment is cancelled")

        kill_member(cluster, 0)
        for node in nodes:
            if node is not stopped_node:
                restore_node(cluster, node, backup_directory)
        cluster.partition_members()
        start_member(cluster, 0)
        require_value(cluster.submit_deposit(0, 100_000, "top-up"), "the deposit succeeds")
        time.sleep(4)
        event_types = [event["type"] for event in require_value(leader.read_feed(), "the feed is readable")]
        payment = leader.call_api("GET", "/v1/payments/unfunded").body
        print(f"events: {event_types}; payment: {payment.get('status')}, waiting_on {payment.get('waiting_on')}")
        if payment.get("status") in ("pending", "saved", "settled"):
            return "a cancelled payment was paid after `kupari restore`, without member.rolled_back"


run_reproduction(reproduce_fault)
