"""A node relays its sibling's takeover to the ledger, although that sibling cannot learn the result.

The pair member 3 runs on one node. The follower of the pair member 1 has no link to the ledger. Then messages from the leader
to the follower stop arriving. The leader reaches the ledger and every other member throughout.

--control stops both directions of the link, so that nothing is relayed.
"""

import itertools
import sys
import time

sys.dont_write_bytecode = True
from support.fault_cluster import FaultCluster, require_value, run_reproduction, wait_until

TIMEOUT_SECONDS, ATTEMPT_COUNT = 25, 3
ID_COUNTER = itertools.count()


def can_pay(node):
    return node.submit_payment(f"payment-{next(ID_COUNTER)}", "member-0", 1, wait=1).status == 201


def wait_for_block(cluster):
    def get_height():
        return cluster.ledger.call_api("GET", "/v1/accounts").body["height"]

    height = get_height()
    require_value(wait_until(lambda: get_height() != height, 15), "the ledger makes a block")


def reproduce_fault():
    with FaultCluster(options=["--block-interval", "4s"]) as cluster:
        cluster.members[3][1].kill()
        require_value(wait_until(lambda: can_pay(cluster.members[3][0]), 30), "member 3 pays on one node")
        nodes = cluster.members[1]
        for _ in range(ATTEMPT_COUNT):
            cluster.set_link_rules({})
            require_value(cluster.wait_until_ready(nodes, 30), "both nodes of member 1 are ready")
            leader = require_value(cluster.find_leader(1), "member 1 has a leader")
            follower = nodes[1 - leader.replica]
            rules = {(follower.name, "ledger"): "reset", (leader.name, follower.name): "hold"}
            if "--control" in sys.argv:
                rules[follower.name, leader.name] = "hold"
            # A block gives the leader work, and so makes it claim first.
            wait_for_block(cluster)
            time.sleep(0.3)
            cluster.set_link_rules(rules)
            start = time.time()
            time.sleep(1.3)
            follower.call_api("GET", "/v1/balance", timeout=1)
            time.sleep(1.5)
            if not wait_until(lambda: any(can_pay(node) for node in nodes), TIMEOUT_SECONDS, 0.2):
                reasons = {node.name: node.get_status().get("waiting_on") for node in nodes}
                description = (
                    f"member 1 has not paid for {TIMEOUT_SECONDS} s; {leader.name} led, and its nodes wait on {reasons}"
                )
                print(f"BUG: {description}")
                return description
            print(f"member 1 paid after {time.time() - start:.1f} s")


run_reproduction(reproduce_fault)
