"""/v1/payment-checks does not call a paid id new, and has `error` only if a submission would be rejected.

Member 0 pays an id with metadata, and is restored from an earlier backup while the payee is offline. The unchanged row is checked
while the id is forgotten, and again after the payee has returned it.

--control restarts member 0 with its intact disks.
"""

import sys

sys.dont_write_bytecode = True
from support.fault_cluster import (
    Cluster,
    create_backup,
    kill_member,
    require_value,
    restore_node,
    run_reproduction,
    start_member,
    wait_until,
)

ROW = {"id": "invoice", "payee": "member-2", "amount_minor": "700", "invoice": "88", "metadata": {"cost_center": "7"}}


def reproduce_fault():
    with Cluster(member_count=7, options=["--block-interval", "500ms"]).disable_receipt_backup() as cluster:
        cluster.expects_lost_ids = True
        node, faults = cluster.members[0][0], []
        backup_directory = create_backup(cluster, node)
        require_value(node.call_api("POST", "/v1/payments?wait=10s", ROW, 15).status == 201, "the payment is saved")
        require_value(wait_until(cluster.members[2][0].read_feed, 10), "the payee has the payment")
        kill_member(cluster, 2)
        kill_member(cluster, 0)
        for other in cluster.members[0] * ("--control" not in sys.argv):
            restore_node(cluster, other, backup_directory)
        start_member(cluster, 0)
        response = node.call_api("POST", "/v1/payment-checks", [ROW], 10)
        if response.status == 200 and response.body["data"] == [{}]:
            faults.append(
                f"the check calls the paid id valid and new, while its lookup gets {node.get_payment_status('invoice')!r}"
            )
        start_member(cluster, 2)
        require_value(
            wait_until(lambda: node.get_payment_status("invoice") in ("saved", "settled"), 30),
            "the payee returns the id",
        )
        check = node.call_api("POST", "/v1/payment-checks", [ROW], 10).body["data"][0]
        if "error" in check and node.call_api("POST", "/v1/payments", ROW).status == 201:
            faults.append(
                f"the check reports {check['error']['code']} in {check['error']['field']} for an unchanged row whose submission gets 201"
            )
        return "; ".join(faults) or None


run_reproduction(reproduce_fault)
