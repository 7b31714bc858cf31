# fixed:
# fixed: --deleted-row
# fixed: --raised-priority
"""A paid file of over 4,000 rows is refused after a new leg with the priority `high` is appended to it.

With `--deleted-row`, the run is interrupted after its first request, and one paid, unrelated row is deleted instead.
With `--raised-priority`, an unsent row of that run becomes `high`. `--control` gives every row the priority `normal`.
"""

from support.client_calls import *

PRIORITY = "normal" if IS_CONTROL else "high"
IS_INTERRUPTED = "--deleted-row" in sys.argv or "--raised-priority" in sys.argv
ROWS = ["fee,member-1,0.01,FEE,,normal"] + [
    f"row-{index},member-1,0.01,INV-{index // 3},{index % 3},{'normal' if index % 3 else PRIORITY}"
    for index in range(6_000)
]


def reproduce_bug():
    with create_cluster() as cluster:
        node, bulk_requests = cluster.nodes[0], []

        def run_file(rows, *options):
            path = write_file(cluster, "run.csv", "\n".join(["id,payee,amount,invoice,leg,priority", *rows]))
            return run_client(cluster, [node], "pay", "--file", path, "--yes", *options)

        def reject_later_requests(data):
            if data.startswith(b"POST /v1/payments/bulk"):
                bulk_requests.append(data)
            if len(bulk_requests) > 1 and IS_INTERRUPTED:
                return b"HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n"

        proxy = Proxy(get_url(node))
        proxy.request_filter = reject_later_requests
        result = run_file(ROWS, "--retry-timeout", "1s", "--url", proxy.url)
        require_value((result.returncode != 0) == IS_INTERRUPTED, f"only an interrupted run fails: {result.stderr}")
        if "--raised-priority" in sys.argv:
            result = run_file([*ROWS[:5_000], ROWS[5_000].replace("normal", PRIORITY), *ROWS[5_001:]])
        elif IS_INTERRUPTED:
            result = run_file(ROWS[1:])
        else:
            new_row = f"last,member-1,0.01,INV-7,3,{PRIORITY}"
            if run_file([new_row, *ROWS]).returncode == 0:
                return "a new leg before the paid rows is not reported as a duplicate"
            result = run_file([*ROWS, new_row])
        if result.returncode != 0:
            return f"the new legs are not paid: {result.stderr.splitlines()[-1]}"


run_reproduction(reproduce_bug)
