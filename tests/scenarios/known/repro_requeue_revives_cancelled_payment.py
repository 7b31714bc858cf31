"""The requeue of an outranked log does not revive a cancelled payment. Every clock is correct.

Node 0 has a volume snapshot with a queued payment. A client cancels that payment, 40,000 others expire, and the member loses its disks.
Later, nodes 1 and 2 are restored from a backup from after that loss, and node 0 from its snapshot. The operator confirms the held queue.
`--control` restores node 0 from the backup too.
"""

from support.storage import *


def reproduce_bug() -> str | None:
    with create_cluster(replica_count=3) as cluster:
        cluster.expects_lost_ids = True
        nodes = cluster.members[0]
        node, amount = nodes[0], DEPOSIT + 1

        def require_cancellation(payment_id: str) -> None:
            require_value(
                wait_until(lambda: cancel_payment(node, payment_id).status == 200, 30), f"{payment_id} is cancelled"
            )

        require_value(node.submit_payment("cancelled", "member-1", amount).status == 202, "the payment is accepted")
        time.sleep(1)
        snapshot_directory = cluster.copy_disks(0)[0]
        require_cancellation("cancelled")
        for request_index in range(8):
            due_time, expiry_time = format_time(time.time() - 20), format_time(time.time() - 10)
            submit_bulk(node, f"expired-{request_index}", 5000, process_after=due_time, expires_at=expiry_time)
        require_value(
            wait_until(lambda: node.get_payment_status("expired-7-4999") == "expired", 30), "the others expire"
        )
        for replica in nodes:
            replica.replace_disk()
        start_member(cluster, 0)
        backup_directory = create_backup(cluster, nodes[2])
        kill_member(cluster, 0)
        for replica in nodes:
            restore_node(cluster, replica, backup_directory)
        if not IS_CONTROL:
            node.replace_disk(snapshot_directory)
        start_member(cluster, 0)
        status = node.get_payment_status("cancelled")
        node.call_api("POST", "/v1/payments/cancelled/confirm", timeout=15)
        require_value(cluster.submit_deposit(0, amount, "funds"), "the deposit succeeds")
        if wait_until(lambda: "cancelled" in list_received_ids(cluster.members[1][0]), 6):
            return (
                f"a payment whose cancellation got 200 returned as {status} without a retry, and a confirmation paid it"
            )
        print_log(f"{status=}")
        return None


run_reproduction(reproduce_bug)
