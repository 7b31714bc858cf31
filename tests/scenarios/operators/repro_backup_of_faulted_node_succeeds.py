"""`kupari backup` must fail for a node that runs but is stopped by a storage error.

Node 0.2 is restarted while its archive volume is not mounted, so it reports a storage fault and does not
replicate. Its siblings then accept a scheduled payment, and node 0.2 is backed up. If the backup succeeds,
it is restored on all nodes and must contain that payment. `--control` keeps the volume mounted.
"""

import os
import time

from support.operator_cluster import *


def reproduce_fault():
    cluster = Cluster(options=["--block-interval", "500ms"])
    nodes = cluster.members[0]
    source_node, volume = nodes[2], os.path.join(cluster.root_directory, "archive-volume")
    enable_archive(source_node, os.path.join(volume, "node-2"))
    with cluster:
        submit_saved_payment(nodes[0], "first", "member-1", 100)
        stop_node(source_node)
        if not IS_CONTROL:
            os.rename(volume, volume + ".unmounted")
        source_node.start()
        if IS_CONTROL:
            require_value(cluster.wait_until_ready(nodes, 30), "node 0.2 is ready")
        else:
            require_value(
                wait_until(lambda: b"keep the indexes" in source_node.call_api("GET", "/readyz").raw, 20),
                "node 0.2 reports its fault",
            )
        process_after = format_time(time.time() + 86_400)
        submit_scheduled = lambda: (
            nodes[0].submit_payment("scheduled", "member-1", 700, process_after=process_after).status == 202
        )
        require_value(wait_until(submit_scheduled, 20), "the scheduled payment is queued")
        time.sleep(5)

        backup_directory = os.path.join(cluster.root_directory, "backup")
        readiness = source_node.call_api("GET", "/readyz")
        result = cluster.run_command(
            "backup", "--config", source_node.config_file, "--output-directory", backup_directory
        )
        print(f"/readyz of node 0.2: {readiness.status} {readiness.raw[:200]}")
        print(f"backup: exit code {result.returncode}: {(result.stdout + result.stderr).strip()}")
        if result.returncode != 0:
            require_value(not IS_CONTROL, "the backup of a ready node succeeds")
            return None

        kill_member(cluster, 0)
        if not IS_CONTROL:
            os.rename(volume + ".unmounted", volume)
        for node in nodes:
            restore_node(cluster, node, backup_directory)
        start_member(cluster, 0)
        status = nodes[0].get_payment_status("scheduled")
        if status != "queued":
            return f"backup of a running node with a storage fault exited with 0, and a payment that was acknowledged 5 s earlier is {status} after its restore"


run_reproduction(reproduce_fault)
