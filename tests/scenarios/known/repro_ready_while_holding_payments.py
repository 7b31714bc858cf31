"""/readyz is 200 although a rollback holds every new payment, because a payee with a forgotten id is down.

With --control, that payee stays up.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster(member_count=7).disable_receipt_backup() as cluster:
        cluster.expects_lost_ids = True
        node = cluster.nodes[0]
        backup_directory = create_backup(cluster, node)
        submit_saved_payment(node, "forgotten", "member-1", 100)
        require_value(wait_until(lambda: list_received_ids(cluster.nodes[1]), 30), "the payee has the payment")
        if not IS_CONTROL:
            kill_member(cluster, 1)
        restore_member(cluster, 0, backup_directory)
        if not wait_until(lambda: node.call_api("GET", "/readyz").status == 200, 30):
            return None
        response = node.submit_payment("new", "member-2", 5, wait=5)
        require_value(response.status in (201, 202), "the new payment is accepted")
        if response.body.get("waiting_on") == "confirmation":
            return "/readyz is 200, but a new payment waits on a confirmation"


run_reproduction(reproduce_bug)
