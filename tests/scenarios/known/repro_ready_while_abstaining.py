"""A restored member is ready while it abstains, and restoring the next member then stops a network of four.

`--control` also waits until `abstained_payer_count` is 0.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster(block_interval="3s") as cluster:
        nodes = cluster.nodes
        backup_directories = [create_backup(cluster, node) for node in nodes[:2]]
        restore_member(cluster, 0, backup_directories[0])
        require_value(
            wait_until(lambda: nodes[0].call_api("GET", "/readyz").status == 200, 40), "/readyz of member 0 is 200"
        )
        if IS_CONTROL:
            require_value(
                wait_until(lambda: get_member_status(nodes[0]).get("abstained_payer_count") == 0, 40),
                "the abstention ends",
            )
        print_log(
            "/readyz is 200; abstained_payer_count:",
            get_member_status(nodes[0]).get("abstained_payer_count"),
            nodes[0].get_status().get("warnings"),
        )
        restore_node(cluster, nodes[1], backup_directories[1])
        nodes[1].start()
        if not wait_until(lambda: nodes[2].submit_payment("other", "member-3", 5, wait=2).status == 201, 60, 0.5):
            return f"all nodes run, but no payment is saved within 20 blocks; waiting_on is {[node.get_status().get('waiting_on') for node in nodes]}"


run_reproduction(reproduce_bug)
