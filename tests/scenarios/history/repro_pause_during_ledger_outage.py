"""Payments go on during a ledger outage, and a node with a current disk rejoins by itself.

The pair member 3 runs on one node, and the ledger is down. The follower of the pair member 1 pauses for 2.5 s and resumes.

--control omits the pause.
"""

import sys
import time

sys.dont_write_bytecode = True
from support.fault_cluster import Cluster, require_value, run_reproduction, submit_saved_payment, wait_until

RECOVERY_TIMEOUT = 60


def reproduce_fault():
    with Cluster(options=["--block-interval", "500ms"]) as cluster:
        cluster.members[3][1].kill()
        require_value(
            wait_until(lambda: cluster.members[3][0].submit_payment("first", "member-0", 1, wait=1).status == 201, 30),
            "member 3 pays on one node",
        )
        time.sleep(1)
        cluster.ledger.kill()
        time.sleep(3)
        nodes, leader = cluster.members[1], require_value(cluster.find_leader(1), "member 1 has a leader")
        submit_saved_payment(leader, "before", "member-0", 1)
        if "--control" not in sys.argv:
            nodes[1 - leader.replica].pause()
        leader.call_api("POST", "/v1/payments", {"id": "during", "payee": "member-0", "amount_minor": "1"}, 0.5)
        time.sleep(2)
        nodes[1 - leader.replica].resume()
        if wait_until(
            lambda: any(node.submit_payment("after", "member-0", 1, wait=1).status == 201 for node in nodes),
            RECOVERY_TIMEOUT,
            0.2,
        ):
            return None
        other_status = cluster.members[0][0].submit_payment("other", "member-2", 1, wait=3).body.get("status")
        return (
            f"member 1 has not paid for {RECOVERY_TIMEOUT} s after the pause ended, while a payment of member 0 is {other_status!r}; "
            f"waiting_on: { {node.name: node.get_status().get('waiting_on') for node in nodes} }"
        )


run_reproduction(reproduce_fault)
