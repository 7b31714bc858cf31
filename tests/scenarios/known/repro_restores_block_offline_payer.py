"""Three restores, each begun only after the previous member is ready, stop a payer that was offline meanwhile.

No restored member reports the remaining abstention. `--control` restores two members.
"""

from support import *


def reproduce_bug():
    with create_cluster(member_count=7) as cluster:
        nodes, payer = cluster.nodes, cluster.nodes[6]
        restored_nodes = nodes[: 2 if IS_CONTROL else 3]
        submit_saved_payment(payer, "before", "member-5", 5)
        payer.kill()
        for node in restored_nodes:
            restore_member(cluster, node.member, create_backup(cluster, node))
            wait_until(lambda: get_member_status(node).get("abstained_payer_count") == 0, 8)
            print_log(
                f"member {node.member}: /readyz {node.call_api('GET', '/readyz').status}, abstained_payer_count",
                get_member_status(node).get("abstained_payer_count"),
                node.get_status().get("warnings"),
            )
        payer.start()
        submit_saved_payment(nodes[4], "other", "member-5", 5)
        if not wait_until(lambda: payer.submit_payment("after", "member-5", 5, wait=2).status == 201, 25, 0.5):
            waiting_on = [node.get_status().get("waiting_on") for node in nodes]
            return f"all nodes run, but member 6 cannot pay within 50 blocks; waiting_on is {waiting_on}"


run_reproduction(reproduce_bug)
