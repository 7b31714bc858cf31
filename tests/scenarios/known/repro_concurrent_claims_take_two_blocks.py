"""A pair with q - 1 witnesses must have a leader after the first block that follows the claims of both its nodes.

Member 3 is down, and the pair's own link fails while both nodes have clients. `--control` kills one node instead.
"""

from support.prelude import *


def is_waiting_for_block(node):
    node.call_api("GET", "/v1/balance", timeout=0.2)
    return str(node.get_status().get("waiting_on")).startswith("the ledger to let")


def reproduce_bug():
    with create_cluster(replica_count=2, block_interval="10s") as cluster:
        nodes = cluster.members[0]
        kill_member(cluster, 3)
        wait_for_next_block(cluster)
        height = get_ledger_state(cluster)["height"]
        if IS_CONTROL:
            nodes[0].kill()
            nodes = nodes[1:]
        else:
            cluster.block_links({tuple(nodes)})
        require_value(
            wait_until(lambda: sum(map(is_waiting_for_block, nodes)) == len(nodes), 20), "each node claims the register"
        )
        # No status shows the submission of a swap, which follows within 500 ms.
        time.sleep(4)
        require_value(get_ledger_state(cluster)["height"] == height, "the claims precede the next block")
        require_value(
            wait_until(lambda: any(node.get_node_status().get("single_node") for node in nodes), 60),
            "one node writes alone",
        )
        block_count = get_ledger_state(cluster)["height"] - height
        return f"the takeover took {block_count} blocks" if block_count > 1 else None


run_reproduction(lambda: retry_setup(reproduce_bug))
