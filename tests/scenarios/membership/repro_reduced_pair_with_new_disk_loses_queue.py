"""If the removed node of a pair wrote alone, "the remaining one waits" (docs/membership.md), so no `queued` payment is lost.

Node 0 is down, node 1 queues a hold, and the pair is reduced to one node. Node 0 then starts with a new disk.
With --control, it keeps its disk.
"""

from support.founded_network import *


def reproduce_bug():
    with Network((2, 1, 1, 1)) as network:
        firm = network[0]
        kept_node, removed_node = firm.nodes
        firm.require_payment("earlier", "m1", 5)
        kept_node.stop()
        require_value(
            wait_until(lambda: removed_node.submit_payment("hold", "m1", 700, wait=0, hold=True)[0] == 202, 30),
            "node 1 queues the hold",
        )
        firm.change_node_count(1)
        removed_node.stop()
        if not IS_CONTROL:
            kept_node.wipe()
        kept_node.start()
        if not firm.wait_until_ready(25):
            waiting_on = kept_node.get_status().get("waiting_on") or kept_node.read_log_tail(2)
            print_log("node 0 waits on:", waiting_on)
            require_value("removed node" in waiting_on, "node 0 waits for the removed node's directory")
            return None
        status = kept_node.get_payment("hold")[0]
        print_log("lookup:", status, "rollbacks:", firm.list_events("member.rolled_back"))
        if status == 404:
            return "node 0 rolled back without lost_replicas = [1], and the hold that got 202 is gone"


run_reproduction(reproduce_bug)
