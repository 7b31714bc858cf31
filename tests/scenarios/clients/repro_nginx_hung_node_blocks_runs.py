# fixed:
# fixed: --haproxy
"""A payment run must work behind the shipped nginx settings while one of three nodes is hung.

Trigger: a follower is stopped with SIGSTOP. The run is repeated, as its error message advises.
With --control, the follower is killed instead, so nginx gets a refused connection.
With --haproxy, the shipped HAProxy settings are used. Needs KUPARI_SOURCE.
"""

import sys
import time

sys.dont_write_bytecode = True
from support.clients import *

TOTAL_TIMEOUT = 140


def reproduce_bug():
    kind = "haproxy-shipped" if "--haproxy" in sys.argv else "nginx-shipped"
    with Cluster(options=FAST_BLOCKS) as cluster, start_proxy(cluster, cluster.members[0], kind) as url:
        leader = require_value(cluster.find_leader(0), "member-0 has a leader")
        follower = next(node for node in cluster.members[0] if node is not leader)
        path = write_file(cluster, "run.csv", "id,payee,amount\nrun-1,member-1,10.00\nrun-2,member-2,20.00\n")
        require_value(
            run_command(cluster, 0, "pay", "--file", path, "--dry-run", urls=[url]).returncode == 0, "the proxy works"
        )
        follower.kill() if IS_CONTROL else follower.pause()
        time.sleep(3)
        start, attempt_count = time.monotonic(), 0
        while (remaining := start + TOTAL_TIMEOUT - time.monotonic()) > 0:
            result = run_command(cluster, 0, "pay", "--file", path, "--yes", urls=[url], timeout=remaining)
            print(
                f"{time.monotonic() - start:5.1f} s: exit code {result.returncode}: {(result.stdout + result.stderr).strip()[-160:]!r}"
            )
            require_paused(follower)
            if result.returncode == 0:
                return None
            attempt_count += result.returncode is not None
        require_value(
            leader.submit_payment("direct", "member-1", 1, wait=10).status == 201,
            "the member can pay without the proxy",
        )
        return f"{attempt_count} of {attempt_count} runs failed in {TOTAL_TIMEOUT} s; the status of run-1 is {leader.get_payment_status('run-1')}"


run_reproduction(reproduce_bug)
