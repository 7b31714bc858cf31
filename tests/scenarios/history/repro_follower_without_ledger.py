"""A pair survives a restart of its leader by the next block if q - 1 witnesses answer.

Member 3 is down. The follower of the pair member 1 has lost its link to the ledger, and is ready. The leader, which reaches the
ledger and every running member, is restarted once with its intact disk.

--control leaves the follower's link to the ledger intact.
"""

import sys
import time

sys.dont_write_bytecode = True
from support.fault_cluster import (
    FaultCluster,
    kill_member,
    require_value,
    run_reproduction,
    submit_saved_payment,
    wait_until,
)

TAKEOVER_TIMEOUT = 60


def reproduce_fault():
    with FaultCluster(options=["--block-interval", "500ms"]) as cluster:
        nodes, leader = cluster.members[1], require_value(cluster.find_leader(1), "member 1 has a leader")
        follower = nodes[1 - leader.replica]
        kill_member(cluster, 3)
        cluster.set_link_rules({} if "--control" in sys.argv else {(follower.name, "ledger"): "reset"})
        time.sleep(4)
        submit_saved_payment(leader, "before", "member-2", 1)
        print("the follower's /readyz:", follower.call_api("GET", "/readyz").status)
        leader.kill()
        leader.start()
        start = time.time()
        if wait_until(
            lambda: any(node.submit_payment("after", "member-2", 1, wait=1).status == 201 for node in nodes),
            TAKEOVER_TIMEOUT,
            0.2,
        ):
            print(f"member 1 pays {time.time() - start:.1f} s after the restart")
            return None
        other_status = cluster.members[0][0].submit_payment("other", "member-2", 1, wait=3).body.get("status")
        return (
            f"member 1 has not paid for {TAKEOVER_TIMEOUT} s, although both nodes run and {leader.name} reaches the ledger; a payment of member 0 is "
            f"{other_status!r}; waiting_on: { {node.name: node.get_status().get('waiting_on') for node in nodes} }"
        )


run_reproduction(reproduce_fault)
