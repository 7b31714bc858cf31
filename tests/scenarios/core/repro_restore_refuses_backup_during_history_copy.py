# fixed:
"""`kupari restore` refuses a valid backup, claims that the member has lost its queue, and advises a rollback.

The member has restarted once since the backup. Node 2 gets a new disk, and the operator stops its slow copy of the
history to seed it from the backup instead. docs/storage.md promises that a backup of any age is safe to restore.

--control  Lets the copy finish before the restore.
"""

from partial_history import fill_history, route_through_proxies, set_throttled, wait_until_voting_without_history
from support.cluster import Cluster, require_value
from support.prelude import IS_CONTROL, list_events, retry_setup, run_reproduction
from support.steps import create_backup, kill_member, start_member


def reproduce_bug():
    cluster = Cluster(member_count=4, options=["--replicas", "3"])
    leader, _, new_node = cluster.members[0]
    proxies = route_through_proxies(cluster, leader, new_node)
    with cluster:
        fill_history(leader, 30_000)
        backup_directory = create_backup(cluster, leader)
        kill_member(cluster, 0)
        start_member(cluster, 0)
        require_value(cluster.find_leader(0) is leader, "node 0 leads")

        set_throttled(proxies, True)
        new_node.replace_disk()
        new_node.start()
        wait_until_voting_without_history(new_node)
        if IS_CONTROL:
            set_throttled(proxies, False)
            require_value(cluster.wait_until_ready([new_node], 60), "node 2 is ready within 60 s")
        new_node.kill()
        set_throttled(proxies, False)

        require_value(not list_events(leader, "member.rolled_back"), "the member has had no rollback")
        result = cluster.run_command(
            "restore", "--config", new_node.config_file, "--backup-directory", backup_directory, "--replace"
        )
        if result.returncode != 0:
            return f"restore fails although the member has lost nothing: {result.stderr.strip()}"
        new_node.start()
        require_value(cluster.wait_until_ready([new_node], 60), "the restored node is ready within 60 s")


run_reproduction(lambda: retry_setup(reproduce_bug))
