# fixed:
"""The manual upgrades the ledger last, so an upgraded node must follow a ledger of 8f61887e.

The nodes are upgraded before their first snapshot. --control restarts them with 8f61887e.
"""

import os

from common import *


def reproduce_bug():
    main_binary = os.environ["KUPARI_MAIN_BINARY"]
    next_binary = main_binary if IS_CONTROL else os.environ["KUPARI_BINARY"]
    with create_cluster(main_binary, options=["--closing-window", "30s"]) as cluster:
        for node in cluster.nodes:
            restart_server(node, next_binary)
            require_value(cluster.wait_until_ready([node], 10), f"node {node.name} is ready after its restart")
        # Payments need a ledger block that is younger than half the closing window.
        time.sleep(25)
        node = cluster.members[0][0]
        response = node.submit_payment("invoice-1", "member-1", 1, wait=10)
        stall = node.get_status().get("settlement_stall")
        require_value(cluster.ledger.call_api("GET", "/readyz").status == 200, "the ledger is ready")
        if stall or response.status != 201:
            return (
                f"a payment gets HTTP {response.status} ({response.body.get('status')}), and the status says: {stall}"
            )


run_reproduction(reproduce_bug)
