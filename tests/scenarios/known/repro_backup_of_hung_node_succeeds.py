"""`kupari backup` of a running node that hangs exits 0, and lacks payments that the member acknowledged long before.

A trio's follower is paused. `--control` cuts its links instead, for which the backup fails as documented.
"""

from support.operator_commands import *


def reproduce_bug():
    with create_cluster(replica_count=3) as cluster:
        leader = require_value(cluster.find_leader(0), "member 0 has a leader")
        follower = next(node for node in cluster.members[0] if node is not leader)
        time.sleep(1.5)
        if IS_CONTROL:
            cluster.block_links({(follower, node) for node in cluster.members[0] if node is not follower})
            time.sleep(1)
        else:
            follower.pause()
        response = leader.submit_payment("scheduled", "member-1", 100, process_after=format_time(time.time() + 3600))
        require_value(response.status == 202, f"the scheduled payment is accepted, got {response.body}")
        time.sleep(12)
        backup_directory = os.path.join(cluster.root_directory, "backup")
        result = cluster.run_command("backup", "--config", follower.config_file, "--output-directory", backup_directory)
        if result.returncode != 0:
            require_value("not in sync" in result.stderr, f"the backup fails for the node's lag, got {result.stderr}")
            return None
        kill_member(cluster, 0)
        cluster.block_links(set())
        restore_member(cluster, 0, backup_directory)
        if leader.get_payment_status("scheduled") == "not_found":
            return "the backup exits 0, and lacks a payment that was acknowledged 12 s earlier"


run_reproduction(reproduce_bug)
