"""An outage of the index volume must stop a node, and must not discard its log and history.

Member 0 has three nodes, 300,000 saved payments, one scheduled payment and one cancelled payment. The
operator enables archiving, with one directory per node on a shared volume, and starts the nodes, which
rebuild their indexes there. The volume disappears for 5 s during the rebuild (a rename of its mount
point). No data directory is touched. `--control` keeps the volume mounted. `--replicas N` sets the
number of nodes per member.
"""

import os
import sys
import time

from support.operator_cluster import *

PAYMENT_COUNT = 300_000
REPLICA_COUNT = sys.argv[sys.argv.index("--replicas") + 1] if "--replicas" in sys.argv else "3"


def reproduce_fault():
    with Cluster(options=["--block-interval", "500ms", "--replicas", REPLICA_COUNT]) as cluster:
        nodes = cluster.members[0]
        node = nodes[0]
        process_after = format_time(time.time() + 86_400)
        for payment_id in ("scheduled", "cancelled"):
            response = node.submit_payment(payment_id, "member-1", 700, process_after=process_after)
            require_value(response.status == 202, f"{payment_id} is queued")
        require_value(node.call_api("POST", "/v1/payments/cancelled/cancel").status == 200, "the cancellation gets 200")
        submit_saved_payments(node, [os.urandom(12).hex() for _ in range(PAYMENT_COUNT)], "member-1")
        cursor = node.call_api("GET", "/v1/balance").body["cursor"]

        volume = os.path.join(cluster.root_directory, "archive-volume")
        for node in nodes:
            stop_node(node)
            enable_archive(node, os.path.join(volume, f"node-{node.replica}"))
        for node in nodes:
            # SIGSTOP only makes the rename coincide with the rebuild, which takes minutes on a large history.
            node.start()
            first_table = os.path.join(volume, f"node-{node.replica}", f"indexes-0-{node.replica}", "index", "runs")
            require_value(
                wait_until(lambda: os.path.exists(first_table), 20, 0.001), f"node {node.name} starts its rebuild"
            )
            node.pause()
        if not IS_CONTROL:
            os.rename(volume, volume + ".unmounted")
        for node in nodes:
            node.resume()
        time.sleep(5)
        if not IS_CONTROL:
            os.rename(volume + ".unmounted", volume)

        require_value(cluster.wait_until_ready(nodes, 60), "member 0 is ready within 60 s")
        wait_until(lambda: nodes[0].get_payment_status("scheduled") != "not_ready", 60)
        actual = {
            "scheduled": nodes[0].get_payment_status("scheduled"),
            "cancelled": nodes[0].get_payment_status("cancelled"),
            "cursor": nodes[0].call_api("GET", f"/v1/events?after={cursor}").status,
        }
        for node in nodes:
            for line in read_log(node).splitlines():
                if "repaired the data directory" in line:
                    print(f"node {node.name}: {line[:420]}")
        expected = {"scheduled": "queued", "cancelled": "cancelled", "cursor": 200}
        if actual != expected:
            return f"after an outage of the index volume, expected {expected}, got {actual}"


run_reproduction(reproduce_fault)
