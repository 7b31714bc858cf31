"""A moved follower of an idle trio still counts as restored after it has rejoined and is ready.

Each follower's directory is moved by a copy, one at a time, with ready siblings. Its backup then fails, and a restart of the member
reports a rollback and holds the queue. `--control` renames the directories instead.
"""

from support.storage import *


def reproduce_bug():
    with create_cluster(replica_count=3, block_interval=get_argument("--block-interval", "30s")) as cluster:
        nodes = cluster.members[0]
        response = nodes[0].submit_payment("scheduled", "member-1", 700, process_after=format_time(time.time() + 3600))
        require_value(response.status == 202, "the payment is accepted")
        time.sleep(4)
        leader, violations = require_value(cluster.find_leader(0), "member 0 has a leader"), []
        for node in [node for node in nodes if node is not leader]:
            node.kill()
            new_directory = node.data_directory + "-moved"
            (os.rename if IS_CONTROL else shutil.copytree)(node.data_directory, new_directory)
            shutil.rmtree(node.data_directory, ignore_errors=True)
            set_config_values(node.config_file, data_directory=new_directory)
            node.start()
            require_value(cluster.wait_until_ready(nodes, 30), "the moved node is ready")
            time.sleep(float(get_argument("--delay", 1)))
            result = cluster.run_command(
                "backup", "--config", node.config_file, "--output-directory", new_directory + "-backup"
            )
            if result.returncode:
                violations.append(f"the backup of the ready node {node.name} fails: {result.stderr.strip()}")
        kill_member(cluster, 0)
        start_member(cluster, 0)
        if list_events(nodes[0], "member.rolled_back"):
            violations.append(
                f"a restart reports a rollback, and waiting_on={get_payment(nodes[0], 'scheduled').get('waiting_on')}"
            )
        return "; ".join(violations)


run_reproduction(reproduce_bug)
