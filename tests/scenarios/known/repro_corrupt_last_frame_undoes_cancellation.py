"""One corrupt byte in the last log frame undoes an acknowledged cancellation, and no rollback is reported.

The member has one node, and no quorum when it cancels. `--control` leaves the byte unchanged.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster(block_interval="30s") as cluster:
        node, payee = cluster.nodes[:2]
        due_time = time.time() + 15
        require_value(
            node.submit_payment("cancelled", "member-1", 700, process_after=format_time(due_time)).status == 202,
            "the payment is accepted",
        )
        time.sleep(2)
        cluster.partition_members([0], [1, 2, 3])
        time.sleep(0.5)
        node.submit_payment("other", "member-2", 5, wait=1)
        require_value(node.cancel_without_quorum("cancelled"), "the payment is cancelled")
        time.sleep(2)
        node.kill()
        if not IS_CONTROL:
            corrupt_last_frame(node.data_directory)
        cluster.partition_members()
        start_member(cluster, 0)
        time.sleep(max(0, due_time - time.time()) + 5)
        rollback_count = len(list_events(node, "member.rolled_back"))
        print_log(
            f"status={node.get_payment_status('cancelled')} rollback_count={rollback_count} warnings={node.get_status().get('warnings')}"
        )
        if "cancelled" in list_received_ids(payee):
            return f"a payment was paid after it was cancelled, with {rollback_count} member.rolled_back events"


run_reproduction(reproduce_bug)
