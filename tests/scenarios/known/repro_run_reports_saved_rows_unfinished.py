"""`pay --file` times out after its first pass, and its result file shows saved rows as unfinished.

The rows of the first request are funded while a proxy holds the second, whose row stays unfunded. So no response of
that pass has a final row. `--control` funds that row too.
"""

from support.client_calls import *

REQUEST_ROW_COUNT = 4000


def reproduce_bug():
    with create_cluster() as cluster:
        node, bulk_requests = cluster.nodes[0], []
        submit_saved_payment(node, "whole-balance", "member-2", DEPOSIT)

        def are_rows_saved():
            response = node.call_api("GET", f"/v1/payments/row-{REQUEST_ROW_COUNT - 1}")
            return response.status == 200 and response.body["status"] == "saved"

        def fund_before_second_request(data):
            if data.startswith(b"POST /v1/payments/bulk"):
                bulk_requests.append(data)
                if len(bulk_requests) == 2:
                    submit_saved_payment(cluster.members[2][0], "refund", "member-0", DEPOSIT)
                    wait_until(are_rows_saved, 10)

        proxy = Proxy(get_url(node))
        proxy.request_filter = fund_before_second_request
        rows = "".join(f"row-{index},member-1,0.01\n" for index in range(REQUEST_ROW_COUNT))
        path = write_file(cluster, "run.csv", f"id,payee,amount\n{rows}last,member-1,{1 if IS_CONTROL else DEPOSIT}\n")
        result = run_client(cluster, [node], "pay", "--file", path, "--yes", "--wait", "1s", "--url", proxy.url)
        require_value(are_rows_saved(), f"the rows of the first request are saved: {result.stderr}")
        unfinished_count = sum(row["status"] != "saved" for row in read_result_rows(path)[:-1])
        if unfinished_count:
            return f"the result file shows {unfinished_count} saved rows as unfinished"


run_reproduction(reproduce_bug)
