"""`pay --file --wait 0s` exits with 0 although the member has accepted none of the rows.

The queue is full, and a proxy answers the first submission with 502, as nginx does while a node restarts.
With --control, the proxy forwards every request.
"""

from support.client_calls import *

MAX_QUEUED_COUNT, BULK_ROW_COUNT = 250_000, 10_000
BAD_GATEWAY = b"HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"


def fill_queue(node):
    due_time = format_time(time.time() + 86400)
    for start in range(0, MAX_QUEUED_COUNT, BULK_ROW_COUNT):
        rows = [
            {"id": f"scheduled-{index}", "payee": "member-2", "amount_minor": "1", "process_after": due_time}
            for index in range(start, start + BULK_ROW_COUNT)
        ]
        is_accepted = wait_until(
            lambda rows=rows: node.call_api("POST", "/v1/payments/bulk", rows, timeout=30).status == 200, 60
        )
        require_value(is_accepted, f"the rows from index {start} on are accepted")


def reproduce_bug():
    with create_cluster() as cluster:
        node, failed_requests = cluster.nodes[0], []
        fill_queue(node)

        def fail_first_submission(data):
            if b"/v1/payments/bulk" in data and not failed_requests and not IS_CONTROL:
                failed_requests.append(data)
                return BAD_GATEWAY

        proxy = Proxy(get_url(node))
        proxy.request_filter = fail_first_submission
        # A full queue still accepts funded rows.
        path = write_file(cluster, "run.csv", "id,payee,amount\nINV-1,member-1,9000000000000.00\n")
        options = ["--yes", "--wait", "0s", "--url", proxy.url, "--retry-timeout", "30s"]
        result = run_client(cluster, [node], "pay", "--file", path, *options)
        print_log(f"exit code {result.returncode}: {result.stdout}{result.stderr}")
        statuses = [row["status"] for row in read_result_rows(path)]
        require_value(node.get_payment_status("INV-1") == "not_found", "the member has not accepted INV-1")
        if result.returncode == 0:
            return f"the run exits with 0, but the member has no payment INV-1; the result file has {statuses}"


run_reproduction(reproduce_bug)
