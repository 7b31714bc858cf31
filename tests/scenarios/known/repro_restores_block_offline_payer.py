# fixed: --status
# fixed:
"""Three restores, each begun only after the previous member is ready, must not stop a payer that was offline meanwhile.

`--control` restores two members. `--status` restores the three at once, which leaves no quorum for a handover. It expects that each
restored member warns of the offline payer, that the payer names them, and that it pays once one of them has ended its abstention.
"""

from support.prelude import *


def check_status(payer, restored_nodes):
    def has_warnings():
        return all("1 offline payers" in str(node.get_status().get("warnings")) for node in restored_nodes)

    def names_abstainers():
        return str(payer.get_status().get("waiting_on")).endswith("rollback: member-0, member-1, member-2")

    if not wait_until(has_warnings, 25):
        return "a restored member does not warn that it abstains on an offline payer"
    payer.start()
    if not wait_until(names_abstainers, 25):
        return f"member 6 waits on {payer.get_status().get('waiting_on')!r}"
    response = restored_nodes[0].call_api("POST", "/v1/abstention/end", timeout=20)
    require_value(200 <= response.status < 300, f"the abstention ends: {response.body}")
    if not wait_until(lambda: payer.submit_payment("after", "member-5", 5, wait=2).status == 201, 25, 0.5):
        return "member 6 cannot pay after member 0 has ended its abstention"


def reproduce_bug():
    with create_cluster(member_count=7) as cluster:
        nodes, payer = cluster.nodes, cluster.nodes[6]
        restored_nodes = nodes[: 2 if IS_CONTROL else 3]
        submit_saved_payment(payer, "before", "member-5", 5)
        payer.kill()
        if "--status" in sys.argv:
            backup_directories = [create_backup(cluster, node) for node in restored_nodes]
            for node in restored_nodes:
                node.kill()
            for node, backup_directory in zip(restored_nodes, backup_directories, strict=True):
                restore_node(cluster, node, backup_directory)
                node.start()
            return check_status(payer, restored_nodes)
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
