"""`kupari restore` reports its rollback, and then pays a cancelled payment without any confirmation.

A trio has no quorum, and its leader is cut off from its siblings just before a scheduled payment is due. The leader logs a batch
that never commits, and is killed and backed up. The siblings cancel the payment, which they have as `queued`. Then the member is restored.
`--control` takes the backup before the payment is due.
"""

from support.operator_commands import *


def reproduce_bug():
    with create_cluster(replica_count=3) as cluster:
        leader, payee = require_value(cluster.find_leader(0), "member 0 has a leader"), cluster.members[1][0]
        siblings = [node for node in cluster.members[0] if node is not leader]
        due_time = time.time() + 3
        response = leader.submit_payment("invoice", "member-1", 500, process_after=format_time(due_time))
        require_value(response.status == 202, f"the scheduled payment is accepted, got {response.body}")
        backup_directory = IS_CONTROL and create_backup(cluster, leader)
        time.sleep(max(0, due_time - 0.3 - time.time()))
        external_links = {(node, peer) for node in cluster.members[0] for peer in cluster.nodes if peer.member != 0}
        cluster.block_links(external_links | {(leader, node) for node in siblings})
        time.sleep(max(0, due_time + 0.8 - time.time()))
        leader.kill()
        require_value(
            wait_until(lambda: siblings[0].cancel_without_quorum("invoice"), 15),
            "the siblings cancel the payment",
        )
        kill_member(cluster, 0)
        backup_directory = backup_directory or create_backup(cluster, leader)
        cluster.block_links(set())
        restore_member(cluster, 0, backup_directory)
        require_value(list_events(leader, "member.rolled_back"), "the rollback is reported")
        if wait_until(lambda: "invoice" in list_received_ids(payee), 5):
            return f"the cancelled payment is {leader.get_payment_status('invoice')}, with no retry and no confirmation"


run_reproduction(reproduce_bug)
