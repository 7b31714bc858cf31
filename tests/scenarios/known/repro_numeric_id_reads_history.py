# open:
"""The check of one row with a five-digit id, such as `46300`, downloads every earlier payment to its payee.

`--control` uses 96300, which is not the serial number of a date within two years.
"""

from support.client_calls import *

HISTORY_COUNT = 30_000
MAX_SEARCH_COUNT = 5
UNIX_EPOCH_SERIAL = 25_569
PAYMENT_ID = 96_300 if IS_CONTROL else UNIX_EPOCH_SERIAL + int(time.time()) // 86_400 - 100


def reproduce_bug() -> str | None:
    with create_cluster() as cluster:
        node, request_chunks, header = cluster.nodes[0], [], "id,payee,amount\n"
        rows = "".join(f"row-{index},member-1,0.01\n" for index in range(HISTORY_COUNT))
        result = run_client(
            cluster, [node], "pay", "--yes", "--file", write_file(cluster, "history.csv", header + rows)
        )
        require_value(result.returncode == 0, f"the history is paid: {result.stderr[-300:]}")
        proxy = Proxy(get_url(node))
        proxy.request_filter = request_chunks.append
        path = write_file(cluster, "run.csv", f"{header}{PAYMENT_ID},member-1,7.00\n")
        result = run_client(cluster, [node], "pay", "--file", path, "--dry-run", "--url", proxy.url)
        require_value(result.returncode == 0, f"the dry run succeeds: {result.stderr}")
        if (search_count := b"".join(request_chunks).count(b"GET /v1/payments?")) > MAX_SEARCH_COUNT:
            return f"one row reads {search_count} pages of {HISTORY_COUNT} payments with another amount"


run_reproduction(reproduce_bug)
