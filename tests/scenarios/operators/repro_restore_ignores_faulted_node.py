"""`kupari restore` refuses a running node.

Node 0.2 runs with a storage fault (its archive volume is not mounted) while `restore --replace` is run on its
configuration. `--control` keeps the volume mounted.
"""

import os
import time

from support.operator_cluster import *


def reproduce_fault():
    cluster = Cluster(options=["--block-interval", "500ms"])
    node, volume = cluster.members[0][2], os.path.join(cluster.root_directory, "archive-volume")
    enable_archive(node, os.path.join(volume, "node-2"))
    with cluster:
        backup_directory = create_backup(cluster, node)
        submit_saved_payment(node, "first", "member-1", 100)
        stop_node(node)
        if not IS_CONTROL:
            os.rename(volume, volume + ".unmounted")
        node.start()
        time.sleep(4)
        require_value(node.call_api("GET", "/livez").status == 200, "node 0.2 runs")
        result = cluster.run_command(
            "restore", "--config", node.config_file, "--backup-directory", backup_directory, "--replace"
        )
        print(f"restore: exit code {result.returncode}: {(result.stdout + result.stderr).strip()}")
        if result.returncode == 0:
            return "restore replaced the data directory of a running node"


run_reproduction(reproduce_fault)
