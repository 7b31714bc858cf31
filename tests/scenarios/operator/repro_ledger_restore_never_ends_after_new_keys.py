# open:
"""`kupari ledger restore` must end while every member runs, also if the members have replaced their node keys.

Both copies of the ledger are lost, and its backup precedes the new keys. With --control, member 3 keeps its first key.
"""

import os
import shutil
import subprocess

from common import *


def reproduce_bug():
    with create_cluster(block_interval="300ms") as cluster:
        ledger, node = cluster.ledger, cluster.members[0][0]
        stop_server(ledger)
        backup_directory = shutil.copytree(ledger.data_directory, os.path.join(cluster.root_directory, "backup"))
        ledger.start()
        for member in range(3 if IS_CONTROL else 4):
            replace_node_key(cluster, member)
        settle_payments(node)
        ledger.replace_both_copies(backup_directory)

        command = [cluster.binary, "ledger", "restore", "--config", ledger.config_file]
        try:
            result = subprocess.run(command, capture_output=True, text=True, timeout=50, check=False)
        except subprocess.TimeoutExpired as error:
            require_value(all(it.process.poll() is None for it in cluster.nodes), "every node still runs")
            print_log("node 0.0:", node.get_status().get("settlement_stall"))
            return f"the restore has not ended after 50 s: {error.stderr.decode().splitlines()[-1]}"
        if result.returncode != 0:
            return f"the restore failed: {result.stderr.splitlines()[-1]}"
        ledger.start()
        submit_saved_payments(node, ["after-restore"], "member-1")
        settle_payments(node)


run_reproduction(reproduce_bug)
