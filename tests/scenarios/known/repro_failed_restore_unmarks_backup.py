"""A `restore --replace` that fails while it moves files removes the `restored` marker of the backup that was installed before.

The runbook says that the files are unchanged after a failure. The node then starts on that backup as if it were intact, so it reports no
rollback, holds nothing and does not abstain. strace fails the rename of `history` with EIO. `--control` omits the second restore.
"""

from support.operator_commands import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.members[0][0]
        require_value(node.submit_payment("invoice", "member-1", DEPOSIT + 1).status == 202, "the payment is accepted")
        backup_directory = create_backup(cluster, node)
        cluster.partition_members([0], [1, 2, 3])
        require_value(wait_until(lambda: not node.is_ready(), 20), "the member has no quorum")
        node.kill()
        restore_node(cluster, node, backup_directory)
        if not IS_CONTROL:
            command = ["strace", "-f", "-o", os.devnull, "-P", os.path.join(node.data_directory, "history")]
            command += ["-e", "inject=rename,renameat,renameat2:error=EIO", cluster.binary, "restore", "--replace"]
            command += ["--config", node.config_file, "--backup-directory", backup_directory]
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            require_value("cannot rename" in result.stderr, f"the second restore fails, got {result.stderr}")
        print_log(sorted(os.listdir(node.data_directory)))
        cluster.partition_members()
        start_member(cluster, 0)
        if not list_events(node, "member.rolled_back"):
            return f"a restored backup reports no rollback, and its queue waits on {get_payment(node, 'invoice')['waiting_on']}"


run_reproduction(reproduce_bug)
