"""After a rollback a recently cancelled id fails again, while its custodians still have it.

A client submits and cancels two payments. Member 0 is restored from an earlier backup, and a retry of the first id is `cancelled`,
which shows that the custodians have the ids. Then the leader exits, and a retry of the second id is repeated until it is answered.

--control sends that retry only once the new leader is ready.
"""

import sys
import time

sys.dont_write_bytecode = True
from support.fault_cluster import (
    Cluster,
    create_backup,
    format_time,
    kill_member,
    require_value,
    restore_node,
    run_reproduction,
    start_member,
    wait_until,
)


def reproduce_fault():
    member = 0
    with Cluster(options=["--block-interval", "500ms"]) as cluster:
        nodes, custodians = cluster.members[member], [other for other in range(4) if other != member]
        leaders, backup_directory = list(map(cluster.find_leader, custodians)), create_backup(cluster, nodes[0])
        fields = {"process_after": format_time(time.time() + 5)}
        for payment_id in ("first", "second"):
            require_value(
                nodes[0].submit_payment(payment_id, "member-2", 700, **fields).status == 202, "the payment is queued"
            )
            require_value(
                nodes[0].call_api("POST", f"/v1/payments/{payment_id}/cancel").status == 200,
                "the cancellation gets 200",
            )
        time.sleep(1)
        kill_member(cluster, member)
        for node in nodes:
            restore_node(cluster, node, backup_directory)
        start_member(cluster, member)
        time.sleep(5)
        require_value(
            nodes[0].submit_payment("first", "member-2", 700, **fields).body.get("status") == "cancelled",
            "the custodians return the ids",
        )

        leader = require_value(cluster.find_leader(member), "the member has a leader")
        survivor = next(node for node in nodes if node is not leader)
        leader.kill()
        if "--control" in sys.argv:
            require_value(cluster.wait_until_ready([survivor], 30), "the survivor is ready")
            time.sleep(1)
        require_value(
            wait_until(
                lambda: survivor.submit_payment("second", "member-2", 700, **fields).status not in (0, 503), 30, 0
            ),
            "the retry is answered",
        )
        time.sleep(4)
        require_value(list(map(cluster.find_leader, custodians)) == leaders, "no custodian has changed its leader")
        received = [event["data"] for event in cluster.members[2][0].read_feed() if event["type"] == "payment.received"]
        print(f"the retry has status {survivor.get_payment_status('second')!r}")
        return (
            f"the cancelled id is paid, although every custodian has it: the payee received {received}"
            if received
            else None
        )


run_reproduction(reproduce_fault)
