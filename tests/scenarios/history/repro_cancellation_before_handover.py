"""After a rollback a recently cancelled id fails again.

The leader of member 0 loses its links to the other members. A client submits a payment and cancels it. The leader
hands over to a sibling, the links return, and the member pays normally. Later it is restored from an earlier backup,
and a delayed retry of the submission arrives. No other member changes its leader.

--control cancels the payment just before the links fail instead of just after.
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
    submit_saved_payment,
    wait_until,
)


def reproduce_fault():
    with Cluster(options=["--block-interval", "500ms"]) as cluster:
        nodes, leaders = cluster.members[0], [cluster.find_leader(member) for member in range(4)]
        leader = require_value(leaders[0], "member 0 has a leader")
        backup_directory = create_backup(cluster, leader)
        fields = {"process_after": format_time(time.time() + 5)}

        def submit_and_cancel():
            require_value(
                leader.submit_payment("invoice", "member-1", 700, **fields).status == 202, "the payment is queued"
            )
            # The call gets 200 only if it lasts until the handover. The lookup after that shows its effect.
            status = leader.call_api("POST", "/v1/payments/invoice/cancel", timeout=15).status
            require_value(status == 200 or status == 503 and "--control" not in sys.argv, "the payment is cancelled")

        if "--control" in sys.argv:
            submit_and_cancel()
            time.sleep(0.5)
        cluster.block_links({(leader, node) for node in cluster.nodes if node.member != 0})
        time.sleep(0.3)
        if "--control" not in sys.argv:
            submit_and_cancel()
        require_value(wait_until(lambda: cluster.find_leader(0) not in (None, leader), 30), "the leader hands over")
        cluster.block_links(set())
        require_value(cluster.wait_until_ready(nodes, 60), "member 0 is ready")
        submit_saved_payment(nodes[0], "later", "member-2", 1)
        require_value(nodes[0].get_payment_status("invoice") == "cancelled", "the cancellation survives the handover")
        time.sleep(5)

        kill_member(cluster, 0)
        for node in nodes:
            restore_node(cluster, node, backup_directory)
        start_member(cluster, 0)
        require_value(
            wait_until(lambda: nodes[0].get_payment_status("later") in ("saved", "settled"), 30),
            "the ids of saved payments return",
        )
        require_value(
            [cluster.find_leader(member) for member in (1, 2, 3)] == leaders[1:], "no custodian has changed its leader"
        )
        status = nodes[0].submit_payment("invoice", "member-1", 700, wait=10, **fields).body.get("status")
        time.sleep(1)
        received = [event["data"] for event in cluster.members[1][0].read_feed() if event["type"] == "payment.received"]
        print(f"the retry has status {status!r}")
        return (
            f"the cancelled id is paid, although no custodian changed its leader: the payee received {received}"
            if received
            else None
        )


run_reproduction(reproduce_fault)
