# fixed:
# fixed: --replicas 1
# fixed: --replicas 1 --corrupt
"""A node that gives up its log for lack of its history must keep that log's queue, and pay it only after a confirmation.

A pair's sole writer accepts 1,500 unfunded payments, cancels one, and loses its index and history that its sibling never got. It then
starts without a quorum and is killed once more. With `--replicas 1` it has no sibling. With `--corrupt` only the first entry of the history is damaged.
`--control` keeps the history and the index.
"""

from support.storage import *

QUEUED_COUNT = 1500
AMOUNT = DEPOSIT + 1


def reproduce_bug() -> str | None:
    with create_cluster(replica_count=int(get_argument("--replicas", 2))) as cluster:
        nodes, payee = cluster.members[0], cluster.members[2][0]
        writer = require_value(cluster.find_leader(0), "member 0 has a leader")
        for node in set(nodes) - {writer}:
            node.kill()
        require_value(
            wait_until(lambda: writer.submit_payment("paid", "member-2", 5, wait=2).status == 201, 30), "it pays alone"
        )
        rows = [
            {"id": f"queued-{index}", "payee": "member-2", "amount_minor": str(AMOUNT), "metadata": {"row": str(index)}}
            for index in range(QUEUED_COUNT)
        ]
        require_value(writer.call_api("POST", "/v1/payments/bulk", rows, 30).status == 200, "the rows are accepted")
        # Fewer requests may cause only one snapshot, and the previous log then recreates the history.
        fill_history(writer, 18)
        require_value(cancel_payment(writer, "queued-1").status == 200, "one row is cancelled")
        writer.kill()
        if not IS_CONTROL:
            history_path = pathlib.Path(writer.data_directory, "history")
            if "--corrupt" in sys.argv:
                with history_path.open("r+b") as history_file:
                    history_file.seek(4)
                    history_file.write(b"damage")
            else:
                history_path.unlink()
            shutil.rmtree(os.path.join(writer.data_directory, "index"), ignore_errors=True)

        cluster.partition_members([0], [1, 2, 3])
        for node in nodes:
            node.start()
        require_value(
            wait_until(lambda: writer.get_status().get("checks", [{}])[0].get("passed"), 60), "the storage is open"
        )
        writer.kill()
        cluster.partition_members()
        start_member(cluster, 0)
        require_value(wait_until(writer.is_ready, 60), "member 0 has its ids back")
        require_value(IS_CONTROL or list_events(writer, "member.rolled_back"), "the rollback is reported")

        queued_minor = int(writer.call_api("GET", "/v1/balance", timeout=15).body["queued_minor"])
        if queued_minor != (QUEUED_COUNT - 1) * AMOUNT:
            return f"{queued_minor // AMOUNT} of {QUEUED_COUNT - 1} payments that got 202 are still queued"
        if IS_CONTROL:
            return None
        require_value(cluster.submit_deposit(0, 3 * AMOUNT, "funds"), "the deposit succeeds")
        last_id = rows[-1]["id"]
        payment = get_payment(writer, last_id)
        if (payment.get("waiting_on"), payment.get("metadata")) != ("confirmation", rows[-1]["metadata"]):
            return f"the last row is {payment}"
        writer.submit_payment("paid", "member-2", 5)
        writer.submit_payment("queued-1", "member-2", AMOUNT, metadata=rows[1]["metadata"])
        for payment_id in ("queued-1", last_id):
            writer.call_api("POST", f"/v1/payments/{payment_id}/confirm", timeout=15)
        wait_until(lambda: last_id in list_received_ids(payee), 30)
        if (received_ids := list_received_ids(payee)) != ["paid", last_id]:
            return f"the payee has received {received_ids}"
        if not wait_until(lambda: not os.path.exists(os.path.join(writer.data_directory, "discarded-log")), 10):
            return "the node still keeps the discarded log"
        return None


run_reproduction(reproduce_bug)
