"""The runbook's commands for KupariChallengeUnanswered always fail on "a copy of the node's files", for which they are written.

The member is stopped, and its only node's directory is copied. `--control` uses the original directory.
"""

from support.operator_commands import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.members[0][0]
        submit_saved_payment(cluster.members[1][0], "payment", "member-0", 100)
        require_value(wait_until(lambda: get_saved_balance(node) == DEPOSIT + 100, 20), "the payee has the payment")
        for server in cluster.nodes:
            server.kill()
        if not IS_CONTROL:
            copy_directory = shutil.copytree(node.data_directory, os.path.join(cluster.root_directory, "copy"))
            set_config_values(node.config_file, data_directory=copy_directory)
        results = [cluster.run_command(name, "--config", node.config_file) for name in ("challenge", "settle")]
        require_value(wait_until(lambda: get_settled_balances(cluster)[0] == DEPOSIT + 100, 20), "the payment settles")
        if any(result.returncode for result in results):
            return f"the payment settles, but the exit codes are {[result.returncode for result in results]}: {results[0].stderr.strip()}"


run_reproduction(reproduce_bug)
