# fixed:
# fixed: --challenge
"""`kupari settle --config` exits 0 for a running node that hangs, although the member has saved later payments.

docs/ledger.md says that it fails if "the node runs, and is not in sync with its member within 10 s". A trio's follower is
paused. `--challenge` runs `kupari challenge`. `--control` cuts its links instead, for which the command fails as documented.
"""

from support.operator_commands import *


def reproduce_bug():
    with create_cluster(replica_count=3) as cluster:
        leader = require_value(cluster.find_leader(0), "member 0 has a leader")
        follower = next(node for node in cluster.members[0] if node is not leader)
        create_backup(cluster, follower)
        if IS_CONTROL:
            cluster.block_links({(follower, node) for node in cluster.members[0] if node is not follower})
            require_value(wait_until(lambda: not follower.is_ready(), 20), "the follower reports its lag")
        else:
            follower.pause()
        for index in range(20):
            submit_saved_payment(cluster.members[1][0], f"payment-{index}", "member-0", 100)
        expected = DEPOSIT + 2_000
        require_value(wait_until(lambda: get_saved_balance(leader) == expected, 20), "the payee has 20 payments")
        output_directory = os.path.join(cluster.root_directory, "refused-backup")
        result = cluster.run_command("backup", "--config", follower.config_file, "--output-directory", output_directory)
        require_value("not in sync" in result.stderr, f"the backup fails for the node's lag, got {result.stderr}")
        # A running node would answer the stale checkpoint with its own.
        for node in cluster.nodes:
            if node is not follower:
                node.kill()
        command = "challenge" if "--challenge" in sys.argv else "settle"
        result = cluster.run_command(command, "--config", follower.config_file, "--timeout", "30s")
        print_log(f"exit code {result.returncode}: {result.stdout.strip()} {result.stderr.strip()}")
        if result.returncode != 0:
            require_value("not in sync" in result.stderr, f"{command} fails for the node's lag, got {result.stderr}")
            return None
        height = get_ledger_state(cluster)["height"]
        require_value(wait_until(lambda: get_ledger_state(cluster)["height"] > height + 20, 40), "20 blocks pass")
        settled = get_settled_balances(cluster)[0]
        if settled != expected:
            return f"{command} exits 0, but settled_minor is {settled} instead of {expected} after 20 blocks"


run_reproduction(reproduce_bug)
