"""A pair with q - 1 witnesses waits if its sibling link fails between a relayed takeover and the next block.

The pair member 3 runs on one node. The follower of the pair member 1 has no link to the ledger, and proposes a takeover while
it does not hear the leader. Their link returns, the leader relays the swap, and the link fails just before the next block.

--control leaves the link down, so that nothing is relayed.
"""

import sys
import time

sys.dont_write_bytecode = True
from support.fault_cluster import FaultCluster, require_value, run_reproduction, wait_until
from support.steps import wait_for_new_payment


def wait_for_payment(nodes):
    return wait_for_new_payment(nodes, "member-0", 25)


def reproduce_fault():
    with FaultCluster(options=["--block-interval", "8s"]) as cluster:
        cluster.members[3][1].kill()
        require_value(wait_for_payment(cluster.members[3][:1]), "member 3 pays on one node")
        nodes = cluster.members[1]
        leader = require_value(cluster.find_leader(1), "member 1 has a leader")
        follower = nodes[1 - leader.replica]

        def get_height():
            return cluster.ledger.call_api("GET", "/v1/accounts").body["height"]

        height = get_height()
        require_value(wait_until(lambda: get_height() != height, 15), "the ledger makes a block")
        next_block_time = time.monotonic() + 8
        time.sleep(0.5)
        rules = {(follower.name, "ledger"): "reset"}
        cluster.set_link_rules(rules | {(leader.name, follower.name): "hold"})
        # A forwarded call would give the leader work, and so make it claim first.
        time.sleep(1.3)

        def has_proposed():
            follower.call_api("GET", "/v1/balance", timeout=0.2)
            return "the ledger to let" in str(follower.get_status().get("waiting_on"))

        require_value(wait_until(has_proposed, 4), "the follower proposes a takeover")
        time.sleep(0.7)
        if "--control" not in sys.argv:
            cluster.set_link_rules(rules)
        time.sleep(max(0, next_block_time - 0.4 - time.monotonic()))
        cluster.set_link_rules(rules | {(leader.name, follower.name): "reset"})
        if not wait_for_payment(nodes):
            description = (
                f"member 1 does not pay, and waits on {[node.get_status().get('waiting_on') for node in nodes]}"
            )
            print(f"BUG: {description}")
            return description


run_reproduction(reproduce_fault)
