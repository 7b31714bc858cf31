"""A pair's stale node must not take over after the witnesses have lost their tables, although its log ends in a recovery.

Both nodes restart during a seal, which prolongs their recovery. The follower is paused as soon as it is a voter. The leader
accepts a payment alone and dies, and every witness restarts without its table. `--control` pauses after the recovery.
"""

from support.byzantine_script import request_seal
from support.storage import *


def reproduce_bug():
    cluster = create_cluster(replica_count=2, block_interval="3s")
    proxies = create_sibling_proxies(cluster, 0)
    nodes = cluster.members[0]
    with cluster:
        kill_member(cluster, 0)
        request_seal(nodes[0].config_file)
        wait_for_next_block(cluster)
        for node in nodes:
            node.start()
        require_value(
            wait_until(lambda: all(node.get_node_status().get("vouched") for node in nodes), 30), "both are voters"
        )
        if IS_CONTROL:
            require_value(cluster.wait_until_ready(nodes, 60), "the recovery ends")
        writer = require_value(cluster.find_leader(0), "member 0 has a leader")
        stale_node = nodes[1 - writer.replica]
        stale_node.pause()
        require_value(IS_CONTROL or not writer.is_ready(), "the recovery is under way")
        for proxy in proxies:
            proxy.mode = "close"
        fields = {"process_after": format_time(time.time() + 86400)}
        require_value(
            wait_until(lambda: writer.submit_payment("scheduled", "member-1", 7, **fields).status == 202, 60),
            "the sole writer accepts the payment",
        )
        writer.kill()
        witnesses = [node for node in cluster.nodes if node.member != 0]
        for node in witnesses:
            node.kill()
            pathlib.Path(node.data_directory, "witness").unlink()
        for node in witnesses:
            node.start()
        require_value(cluster.wait_until_ready(witnesses, 60), "the witnesses are ready")
        stale_node.resume()
        if wait_until(lambda: cluster.find_leader(0), 15, 0.5):
            require_value(cluster.wait_until_ready([stale_node], 60), "the new leader is ready")
            status = stale_node.get_payment_status("scheduled")
            require_value(status == "not_found", "the resumed node is stale")
            rollback_count = len(list_events(stale_node, "member.rolled_back"))
            return f"the stale node took over, and a payment that got 202 is {status} ({rollback_count} rollbacks)"
        return None


run_reproduction(reproduce_bug)
