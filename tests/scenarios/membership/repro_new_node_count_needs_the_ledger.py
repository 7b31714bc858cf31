"""A node that has seen its member publish another number of nodes starts with that number while the ledger is down."""

from support.founded_network import *


def reproduce_bug():
    with Network((2, 1, 1, 1), closing_window="600s") as network:
        firm = network[0]
        firm.require_payment("before", "m1", 1)
        old_nodes = list(firm.nodes)
        firm.change_node_count(3)
        height = network.get_member_status(network[1])["height"]
        get_height = lambda node: (node.get_status().get("node") or {}).get("ledger_height", 0)
        require_value(wait_until(lambda: all(get_height(it) > height + 1 for it in old_nodes), 60), "a later block")
        if not IS_CONTROL:
            network.ledger.stop()
        firm.stop()
        firm.start()
        if not firm.pay("after", "m1", 1, timeout=40):
            return f"the firm does not pay: {old_nodes[0].read_log_tail(2)}"
        return None


run_reproduction(reproduce_bug)
