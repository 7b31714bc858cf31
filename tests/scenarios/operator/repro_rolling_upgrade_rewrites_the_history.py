# fixed:
# fixed: --take-back
"""A cursor must stay valid on every node while a trio goes from 8f61887e to the next program, one node at a time.

The nodes are upgraded before their first snapshot. --control restarts them with 8f61887e.
With --take-back, the nodes then return to 8f61887e, and the script checks only that the member still pays.
"""

import os

from common import *

IS_TAKEN_BACK = "--take-back" in sys.argv


def reproduce_bug():
    main_binary = os.environ["KUPARI_MAIN_BINARY"]
    next_binary = main_binary if IS_CONTROL else os.environ["KUPARI_BINARY"]
    with create_cluster(main_binary, replica_count=3) as cluster:
        nodes, problems = cluster.members[0], []
        # The next program adds a history entry for every 128 batches.
        for index in range(140):
            submit_saved_payments(nodes[0], [f"before-{index}"], "member-1")
        cursor = get_body(nodes[0], "/v1/events?limit=5000")["next_cursor"]
        for node in nodes:
            restart_server(node, next_binary)
            require_value(cluster.wait_until_ready(nodes, 30), f"node {node.name} is ready after its restart")
            time.sleep(1)
            statuses = [it.call_api("GET", f"/v1/events?after={cursor}").status for it in nodes]
            lookups = [it.call_api("GET", "/v1/payments?id=before-3", timeout=10).status for it in nodes]
            sizes = [it.get_node_status().get("history_bytes") for it in nodes]
            print_log(f"after node {node.name}: cursor {statuses}, search {lookups}, history_bytes {sizes}")
            if 410 in statuses:
                problems.append(f"after the upgrade of node {node.name}, the cursor gets {statuses} on the three nodes")
        if not IS_TAKEN_BACK:
            return problems[0] if problems else None
        for index in range(40):
            submit_saved_payments(nodes[0], [f"after-{index}-{row}" for row in range(2500)], "member-1")
        for node in nodes:
            restart_server(node, main_binary)
            if not cluster.wait_until_ready([node], 30):
                cause = node.get_status().get("waiting_on") or read_errors(node, 1)
                return f"node {node.name} is not ready after its return to 8f61887e: {cause}"
        submit_saved_payments(nodes[0], ["last"], "member-1")


run_reproduction(reproduce_bug)
