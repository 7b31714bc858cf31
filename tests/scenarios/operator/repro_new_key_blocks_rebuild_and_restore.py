# open:
"""After `kupari member rotate-keys`, a node with an empty disk must rejoin its siblings while the ledger is down.

`kupari restore` must work then too. With --control, the key is not replaced.
"""

import os

from common import *


def reproduce_bug():
    with create_cluster(replica_count=3) as cluster:
        nodes, problems = cluster.members[0], []
        if not IS_CONTROL:
            replace_node_key(cluster, 0)
        submit_saved_payments(nodes[0], ["invoice-1"], "member-1")
        backup_directory = os.path.join(cluster.root_directory, "backup")
        result = cluster.run_command("backup", "--config", nodes[0].config_file, "--output-directory", backup_directory)
        require_value(result.returncode == 0, f"backup: {result.stderr}")
        stop_server(cluster.ledger)

        node = nodes[2]
        node.replace_disk()
        submit_saved_payments(nodes[0], ["invoice-2"], "member-1")
        node.start()
        wait_until(lambda: node.is_ready() or node.process.poll() is not None, 40, 0.2)
        if not node.is_ready():
            problems.append(f"the node with an empty disk has exit code {node.process.poll()}: {read_errors(node, 1)}")

        node.replace_disk()
        result = cluster.run_command("restore", "--config", node.config_file, "--backup-directory", backup_directory)
        if result.returncode != 0:
            problems.append(f"kupari restore has exit code {result.returncode}")
        return "; ".join(problems) or None


run_reproduction(reproduce_bug)
