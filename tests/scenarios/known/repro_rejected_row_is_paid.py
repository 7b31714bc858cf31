"""The result file says `rejected`, and the summary "failed", for a row that the run's own request got paid.

The row is unfunded at first, and gets `queue_full`. The run's next request is accepted, and the node is killed before it answers.
`--control` leaves the queue empty: the row is then `unknown`.
"""

from concurrent.futures import ThreadPoolExecutor

from support.client_calls import *

QUEUE_CAPACITY, BULK_ROW_COUNT = 250000, 10000


def reproduce_bug():
    with create_cluster() as cluster, ThreadPoolExecutor() as executor:
        node = cluster.members[0][0]
        for start in range(0, 0 if IS_CONTROL else QUEUE_CAPACITY, BULK_ROW_COUNT):
            rows = [
                {"id": f"unfunded-{index}", "payee": "member-2", "amount_minor": str(2 * DEPOSIT)}
                for index in range(start, start + BULK_ROW_COUNT)
            ]
            require_value(
                wait_until(lambda: node.call_api("POST", "/v1/payments/bulk", rows, 30).status == 200, 60),
                "the rows are queued",
            )
        cluster.partition_members([0], [1, 2, 3])
        time.sleep(1)
        path = write_file(cluster, "run.csv", f"id,payee,amount\ninvoice-1,member-1,{(DEPOSIT + 1250) / 100:.2f}\n")
        run = executor.submit(
            run_client,
            cluster,
            [node],
            "pay",
            "--file",
            path,
            "--yes",
            "--wait",
            "60s",
            "--retry-timeout",
            "3s",
            timeout=300,
        )
        if not IS_CONTROL:
            time.sleep(int(get_argument("--preview-seconds", 20)))
            require_value(node.cancel_without_quorum("unfunded-0"), "one queued payment is cancelled")
        require_value(
            wait_until(lambda: node.get_payment_status("invoice-1") in ("queued", "pending") or run.done(), 120),
            "the row is accepted",
        )
        node.kill()
        result = run.result()
        print(result.stdout, result.stderr[-300:])
        cluster.partition_members()
        start_member(cluster, 0)
        submit_saved_payment(cluster.members[2][0], "top-up", "member-0", 1250)
        require_value(wait_until(lambda: node.get_payment_status("invoice-1") in PAID_STATUSES, 30), "the row is paid")
        row = read_result_rows(path)[0]
        if row["status"] == "rejected":
            return f"invoice-1 is saved, but the result file has status {row['status']!r} and detail {row['detail']!r}"


run_reproduction(reproduce_bug)
