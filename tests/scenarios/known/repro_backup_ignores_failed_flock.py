# fixed:
# fixed: --concurrent
"""`kupari backup` of a paused follower fails or is complete, also if one `flock` call fails with ENOLCK.

The error is injected into one poll of the heartbeat lock, which the paused node holds. --control injects no error.
With --concurrent, no error is injected: 8 backups run at once while the paused node does not hold that lock.
"""

import fcntl
from concurrent.futures import ThreadPoolExecutor

from support.operator_commands import *

IS_CONCURRENT = "--concurrent" in sys.argv


def is_file_locked(path: str) -> bool:
    with open(path, "rb") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        return False


def reproduce_bug() -> str | None:
    with create_cluster(replica_count=3) as cluster:
        leader = require_value(cluster.find_leader(0), "member 0 has a leader")
        follower = next(node for node in cluster.members[0] if node is not leader)
        history_file = os.path.realpath(os.path.join(follower.data_directory, "history"))
        create_backup(cluster, follower)

        def pause_follower() -> bool:
            follower.resume()
            time.sleep(0.13)
            follower.pause()
            time.sleep(0.02)
            return is_file_locked(history_file) != IS_CONCURRENT

        require_value(wait_until(pause_follower, 20, 0), "the follower is paused with the required lock state")
        response = leader.submit_payment("scheduled", "member-1", 100, process_after=format_time(time.time() + 3600))
        require_value(response.status == 202, f"the scheduled payment is accepted, got {response.body}")
        time.sleep(3)
        tracer = ["strace", "-f", "-o", os.devnull, "-P", history_file, "-e", "inject=flock:error=ENOLCK:when=2"]

        def run_backup(index: int) -> str | None:
            output_directory = os.path.join(cluster.root_directory, f"paused-backup-{index}")
            command = [cluster.binary, "backup", "--config", follower.config_file]
            command += ["--output-directory", output_directory]
            prefix = [] if IS_CONTROL or IS_CONCURRENT else tracer
            result = subprocess.run(prefix + command, capture_output=True, text=True, timeout=60, check=False)
            print(f"backup {index}: exit code {result.returncode}: {result.stderr.strip()[-120:]}")
            return None if result.returncode else output_directory

        backup_count = int(get_argument("--backup-count", 8)) if IS_CONCURRENT and not IS_CONTROL else 1
        with ThreadPoolExecutor(backup_count) as executor:
            backup_directories = list(filter(None, executor.map(run_backup, range(backup_count))))
        if not backup_directories:
            return None
        restore_member(cluster, 0, backup_directories[0])
        if leader.get_payment_status("scheduled") == "not_found":
            return "the backup exits 0, and lacks a payment that was acknowledged 3 s before its start"
        return None


run_reproduction(reproduce_bug)
