"""`kupari backup` exits 0, and lacks a payment that the member acknowledged before the command started.

A trio's follower stops before the payment, and its siblings after it.

--control  Backs up the leader.
"""

from support.prelude import *


def reproduce_bug() -> str | None:
    with create_cluster(replica_count=3) as cluster:
        leader = require_value(cluster.find_leader(0), "member 0 has a leader")
        follower = next(node for node in cluster.members[0] if node is not leader)
        create_backup(cluster, follower)
        follower.kill()
        due_time = format_time(time.time() + 3600)
        require_value(
            wait_until(
                lambda: leader.submit_payment("rent", "member-1", 1, process_after=due_time).status in (200, 202), 30
            ),
            "the scheduled payment is accepted",
        )
        if not IS_CONTROL:
            kill_member(cluster, 0)
        directory, source = os.path.join(cluster.root_directory, "backup"), leader if IS_CONTROL else follower
        result = cluster.run_command("backup", "--config", source.config_file, "--output-directory", directory)
        if result.returncode != 0:
            require_value(not IS_CONTROL and "--allow-incomplete" in result.stderr, f"backup: {result.stderr}")
        elif not any(b"rent" in path.read_bytes() for path in pathlib.Path(directory).glob("log-*")):
            return "the backup exits 0, and lacks a payment that was acknowledged before it started"
        return None


run_reproduction(reproduce_bug)
