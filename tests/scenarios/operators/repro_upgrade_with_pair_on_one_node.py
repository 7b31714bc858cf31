"""Payments resume once a quorum has upgraded.

Under 0.1.0 (KUPARI_OLD_BINARY), the pair of member 1 runs on one node. Members 0, 1 and 3 of four upgrade,
and member 2 is late. `--control` also starts the failed node of member 1 at the upgrade.
"""

import os

from support.operator_cluster import *


def reproduce_fault():
    with Cluster(
        require_value(os.environ.get("KUPARI_OLD_BINARY"), "KUPARI_OLD_BINARY is set"),
        options=["--block-interval", "500ms"],
    ) as cluster:
        sole_writer, failed_node = cluster.members[1]
        failed_node.kill()
        is_saved = lambda: sole_writer.submit_payment("before", "member-0", 5, wait=5).status == 201
        require_value(wait_until(is_saved, 30), "member 1 pays with one node")
        for server in cluster.nodes + [cluster.ledger]:
            stop_node(server)
        for server in [cluster.ledger] + cluster.nodes:
            if server.member != 2 and (server is not failed_node or IS_CONTROL):
                server.binary = os.path.abspath(os.environ["KUPARI_BINARY"])
                server.start()
        payer = cluster.members[0][0]
        if not wait_until(lambda: payer.submit_payment("after", "member-1", 5, wait=2).status == 201, 40, 0.5):
            reasons = {
                node.name: node.call_api("GET", "/readyz").body.get("detail")
                for node in [payer, sole_writer] + cluster.members[3]
            }
            return f"3 of 4 members have upgraded, but no payment is saved after 80 blocks: {reasons}"


run_reproduction(reproduce_fault)
