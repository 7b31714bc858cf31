"""With a corrupt archive segment a node "discards nothing", and continues once the file is back.

A one-node member with `local_history_mib = 1` pays until the history position of its snapshot is archived.
The node is restarted while the segment with that position reads as zeros, and the segment is then put
back. `--control` zeroes the first segment instead.
"""

import json
import os
import time

from support.operator_cluster import *


def read_catalog(node):
    catalog_path = os.path.join(node.data_directory, "archive.json")
    if not os.path.exists(catalog_path):
        return []
    with open(catalog_path) as catalog_file:
        return json.load(catalog_file)


def reproduce_fault():
    cluster = Cluster(options=["--block-interval", "500ms", "--replicas", "1"])
    node = cluster.members[0][0]
    enable_archive(node, os.path.join(cluster.root_directory, "archive"), local_history_mib=1)
    with cluster:

        def find_snapshot_segment():
            result = cluster.run_command("verify", "--json", "--config", node.config_file)
            offset = json.loads(result.stdout)["history_bytes"]
            return next(
                (
                    segment
                    for segment in read_catalog(node)
                    if segment["start_offset"] < offset <= segment["end_offset"]
                ),
                None,
            )

        for _ in range(200):
            rows = [{"id": os.urandom(90).hex(), "payee": "member-1", "amount_minor": "1"} for _ in range(500)]
            require_value(
                node.call_api("POST", "/v1/payments/bulk?wait=5s", rows, 10).status == 200, "the payments are accepted"
            )
            time.sleep(0.2)
            if find_snapshot_segment():
                break
        response = node.submit_payment("scheduled", "member-1", 700, process_after=format_time(time.time() + 86_400))
        require_value(response.status == 202, "the scheduled payment is queued")
        stop_node(node)
        segment = require_value(find_snapshot_segment(), "the position of the snapshot is archived")
        with open((read_catalog(node)[0] if IS_CONTROL else segment)["path"], "r+b", buffering=0) as segment_file:
            contents = segment_file.read()
            os.pwrite(segment_file.fileno(), bytes(len(contents)), 0)
            node.start()
            time.sleep(3)
            os.pwrite(segment_file.fileno(), contents, 0)
        require_value(cluster.wait_until_ready([node], 40), "the node is ready")
        wait_until(lambda: node.get_payment_status("scheduled") != "not_ready", 30)
        print(*(line[:300] for line in read_log(node).splitlines() if "repaired" in line))
        if (status := node.get_payment_status("scheduled")) != "queued":
            return f"after a corrupt segment was put back, an acknowledged scheduled payment is {status}"


run_reproduction(reproduce_fault)
