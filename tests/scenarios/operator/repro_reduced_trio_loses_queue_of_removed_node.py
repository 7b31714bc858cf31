# fixed:
# fixed: --lost-node
# fixed: --declare-lost
"""If the node that the record omits "was writing alone already, or has the only data", the firm waits (docs/membership.md).

A trio's node 0 is down, and nodes 1 and 2 queue a hold. The firm becomes a pair, and node 1 returns with an empty disk.
With --lost-node, no disk fails during the change: node 1 was declared lost earlier, so node 2 has written alone, and the
new node 1 starts empty. --control keeps node 0 running.
A waiting pair then gets the directory of node 2, or with --declare-lost does without it.
"""

from support.founded_network import *


def reproduce_bug():
    with Network((3, 1, 1, 1)) as network:
        firm = network[0]
        first_node, second_node, removed_node = firm.nodes
        firm.require_payment("earlier", "m1", 5)
        if "--lost-node" in sys.argv:
            second_node.wipe()
            for node in (first_node, removed_node):
                node.stop()
                set_config_value(node.config_file, "lost_replicas", [1])
                node.start()
            require_value(
                wait_until(lambda: first_node.is_ready() and removed_node.is_ready(), 60), "two nodes are ready"
            )
        if not IS_CONTROL:
            first_node.stop()
        require_value(
            wait_until(lambda: removed_node.submit_payment("hold", "m1", 700, wait=0, hold=True)[0] == 202, 30),
            "node 2 queues the hold",
        )
        firm.change_node_count(2)
        removed_node.stop()
        first_node.stop()
        set_config_value(first_node.config_file, "lost_replicas", [])
        second_node.wipe()
        firm.start()
        is_waiting = lambda: "removed node" in (first_node.get_status().get("waiting_on") or "")
        require_value(wait_until(lambda: is_waiting() or first_node.is_ready(), 60), "node 0 waits or is ready")
        if is_waiting():
            for node in (first_node, second_node):
                node.stop()
            if "--declare-lost" in sys.argv:
                for node in (first_node, second_node):
                    set_config_value(node.config_file, "lost_replicas", [2])
            else:
                second_node.wipe()
                removed_node.data_directory.rename(second_node.data_directory)
            firm.start()
            if not firm.wait_until_ready(60):
                return f"the pair still waits on {first_node.get_status().get('waiting_on')}"
            if "--declare-lost" in sys.argv:
                return None
        status = first_node.get_payment("hold")[0]
        print_log("lookup:", status, "rollbacks:", firm.list_events("member.rolled_back"))
        if status == 404:
            return "the pair rolled back without waiting for node 2, and the hold that got 202 is gone"


run_reproduction(reproduce_bug)
