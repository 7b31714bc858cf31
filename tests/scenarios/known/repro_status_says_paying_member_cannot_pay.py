"""`kupari status` prints `can pay   yes` and then fails with `cannot pay`, for a sole writer with a damaged history entry.

The exit code must stay 1, because the runbook deletes a sibling's files on exit code 0.

`--control` damages nothing.
"""

from support.storage import *


def reproduce_bug():
    with create_cluster(replica_count=2) as cluster:
        nodes = cluster.members[0]
        fill_history(nodes[0], 4)
        leader = require_value(cluster.find_leader(0), "member 0 has a leader")

        def wait_for_payment(payment_id):
            is_saved = wait_until(lambda: leader.submit_payment(payment_id, "member-1", 1, wait=1).status == 201, 30)
            require_value(is_saved, f"{payment_id} is saved")

        nodes[1 - leader.replica].kill()
        wait_for_payment("alone")
        leader.kill()
        if not IS_CONTROL:
            invert_byte(os.path.join(leader.data_directory, "history"), 60)
        leader.start()
        wait_for_payment("restarted")
        os.environ["KUPARI_TOKEN"] = leader.token
        result = cluster.run_command("status", "--url", f"http://127.0.0.1:{leader.port}")
        wait_for_payment("after-status")
        require_value("can pay   yes" in result.stdout, f"the status is printed, got {result.stderr}")
        if not IS_CONTROL and result.returncode == 0:
            return "`kupari status` exits 0, although the only running node has damaged history"
        if "cannot pay" in result.stderr or IS_CONTROL and result.returncode != 0:
            return f"the member pays, and `kupari status` prints `can pay   yes`, but exits {result.returncode}: {result.stderr.strip()}"


run_reproduction(reproduce_bug)
