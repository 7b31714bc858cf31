# fixed:
# fixed: --empty-disk
"""If the removed node of a pair wrote alone, "the remaining one waits" (docs/membership.md), so no `queued` payment is lost.

Node 0 is down, and node 1 queues a hold. The firm reduces itself to one node, and replaces its node key before the
restart that both changes need. Node 0 then starts with its intact disk. --control keeps the key.
With --empty-disk, node 0 has lost its disk too, so only the ledger shows that it was one of a pair.
"""

from support.founded_network import *


def reproduce_bug():
    with Network((2, 1, 1, 1)) as network:
        firm = network[0]
        kept_node, removed_node = firm.nodes
        firm.separate_owner_key()
        firm.require_payment("earlier", "m1", 5)
        kept_node.stop()
        require_value(
            wait_until(lambda: removed_node.submit_payment("hold", "m1", 700, wait=0, hold=True)[0] == 202, 30),
            "node 1 queues the hold",
        )
        firm.change_node_count(1)
        removed_node.stop()
        if not IS_CONTROL:
            firm.rotate_keys()
        if "--empty-disk" in sys.argv:
            kept_node.wipe()
        kept_node.start()
        is_waiting = lambda: "removed node" in (kept_node.get_status().get("waiting_on") or "")
        require_value(wait_until(lambda: is_waiting() or kept_node.is_ready(), 60), "node 0 waits or is ready")
        if not firm.wait_until_ready(5):
            require_value(is_waiting(), "node 0 still waits for the removed node's directory")
            return None
        status = kept_node.get_payment("hold")[0]
        print_log("lookup:", status, "rollbacks:", firm.list_events("member.rolled_back"))
        if status == 404:
            return "node 0 rolled back without lost_replicas = [1], and the hold that got 202 is gone"


run_reproduction(reproduce_bug)
