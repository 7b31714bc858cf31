"""A pair survives a node's restart while the network has a quorum.

Members 0 and 2 have three nodes. Each has one node down, and restarts another with its intact disk, which
internals/replication.md allows. Both are ready and pay. The leader of the pair (member 1) then restarts, and the
pair must become ready again. `--control` omits the restarts at members 0 and 2.
"""

import time

from support.operator_cluster import *


def reproduce_fault():
    with Cluster(options=["--block-interval", "500ms"]) as cluster:
        for member in (0, 2):
            nodes = cluster.members[member]
            nodes[2].kill()
            is_saved = lambda: nodes[0].submit_payment("first", "member-1", 1, wait=5).status == 201
            require_value(wait_until(is_saved, 30), f"member {member} pays with two nodes")
            time.sleep(1)
            if not IS_CONTROL:
                stop_node(nodes[1])
                nodes[1].start()
            require_value(cluster.wait_until_ready(nodes[:2], 30), f"two nodes of member {member} are ready")

        leader = require_value(cluster.find_leader(1), "member 1 has a leader")
        stop_node(leader)
        leader.start()
        is_ready = cluster.wait_until_ready(cluster.members[1], 40)
        submit_saved_payment(cluster.members[0][0], "second", "member-3", 1)
        if not is_ready:
            reasons = [node.call_api("GET", "/readyz").body.get("detail") for node in cluster.members[1]]
            return f"both nodes of the pair run and the network pays, but the pair has no leader after 80 blocks: {reasons}"


run_reproduction(reproduce_fault)
