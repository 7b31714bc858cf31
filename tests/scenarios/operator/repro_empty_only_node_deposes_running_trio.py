# fixed:
"""A trio that publishes two addresses and then one, without a restart, must not lose its queue.

Node 0 has lost its disk, so `set-addresses` cannot see that it last started as one of three. It then starts as the only
node while its siblings run. It must wait for their data, and continue once the operator has declared them lost.
"""

from support.founded_network import *


def reproduce_bug():
    with Network((3, 1, 1, 1)) as network:
        firm = network[0]
        kept_node, *removed_nodes = firm.nodes
        is_queued = lambda: removed_nodes[0].submit_payment("hold", "m1", 700, wait=0, hold=True)[0] == 202
        require_value(wait_until(is_queued, 30), "the hold is queued")
        kept_node.wipe()
        firm.change_node_count(2)
        firm.change_node_count(1)
        kept_node.start()
        is_waiting = lambda: "removed node" in (kept_node.get_status().get("waiting_on") or "")
        require_value(wait_until(lambda: is_waiting() or kept_node.is_ready(), 60), "node 0 waits or is ready")
        if not is_waiting():
            return f"node 0 has deposed its siblings, and the hold gets {kept_node.get_payment('hold')[0]}"
        for node in [kept_node, *removed_nodes]:
            node.stop()
        set_config_value(kept_node.config_file, "lost_replicas", [1])
        kept_node.start()
        return None if firm.pay("later", "m1", 5, timeout=60) else "node 0 does not pay with lost_replicas = [1]"


run_reproduction(reproduce_bug)
