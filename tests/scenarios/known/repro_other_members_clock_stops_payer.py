"""One member's fast clock stops the payments of a member whose clock is correct.

Member 3 and the ledger are down, member 1 is two days ahead, and member 0 restarts. The three are a quorum.
Needs faketime. `--control` gives member 1 the correct clock.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster:
        node, fast_node = cluster.nodes[:2]
        wait_for_next_block(cluster)
        fast_node.kill()
        start_with_faketime(cluster, fast_node, "+0" if IS_CONTROL else "+2d")
        require_value(cluster.wait_until_ready(cluster.nodes, 60), "every member is ready")
        for server in (cluster.nodes[3], cluster.ledger, node):
            server.kill()
        start_member(cluster, 0)
        response = node.submit_payment("fuel", "member-2", 1, wait=20)
        require_value(response.status in (201, 202), "fuel is accepted")
        if response.status == 202:
            return f"fuel is due and funded, but not paid within 20 s (ready: {node.is_ready()}): {response.body}"


run_reproduction(reproduce_bug)
