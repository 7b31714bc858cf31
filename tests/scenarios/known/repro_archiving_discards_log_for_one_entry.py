"""The runbook's "Archive old history" makes a node discard its intact log if one old history entry is corrupt.

The start deletes the index, which covers that entry, before it has built the new one. The node is its member's only one, so it never
scrubs and shows no warning beforehand. `--control` restarts it without enabling the archive.
"""

from support.operator_commands import *
from support.storage import fill_history


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.members[0][0]
        fill_history(node, 4)
        response = node.submit_payment("scheduled", "member-1", 1, process_after=format_time(time.time() + 3600))
        require_value(response.status == 202, f"the scheduled payment is accepted, got {response.body}")
        invert_byte(os.path.join(node.data_directory, "history"), 100_000)
        print_log("warnings:", node.get_status().get("warnings"))
        if not IS_CONTROL:
            enable_archive(node, os.path.join(cluster.root_directory, "archive"), 1024)
        result = cluster.run_command("config", "check", "--config", node.config_file)
        require_value(result.returncode == 0, f"config check: {result.stderr}")
        node.kill()
        start_member(cluster, 0)
        status = wait_until(lambda: (value := node.get_payment_status("scheduled")) != "not_ready" and value, 30)
        require_value(status, "the lookup is answered")
        if status != "queued":
            return f"the acknowledged payment is {status}; warnings: {node.get_status().get('warnings')}"


run_reproduction(reproduce_bug)
