"""A row that is edited after an interrupted run keeps its exemption, so `--yes` pays its mistyped, paid invoice.

`--control` leaves the interrupted run out.
"""

from support.client_calls import *

PAID_TEXT = "id,payee,amount,invoice\nrow-1,member-1,123.45,RE-2027-1045\n"


def reject_submission(data: bytes) -> bytes | None:
    if data.startswith(b"POST /v1/payments/bulk"):
        return b"HTTP/1.1 502 Bad Gateway\r\nConnection: close\r\nContent-Length: 0\r\n\r\n"


def reproduce_bug() -> str | None:
    with create_cluster() as cluster:
        node = cluster.nodes[0]

        def pay_rows(rows: str, *options: str):
            path = write_file(cluster, "run.csv", PAID_TEXT + rows)
            return run_client(cluster, [node], "pay", "--file", path, "--yes", *options)

        require_value(pay_rows("").returncode == 0, "row-1 is paid")
        if not IS_CONTROL:
            proxy = Proxy(get_url(node))
            proxy.request_filter = reject_submission
            result = pay_rows("row-2,member-1,123.45,\n", "--url", proxy.url, "--retry-timeout", "1s")
            require_value("the run stopped" in result.stderr, f"the run is interrupted: {result.stderr}")
        result = pay_rows("row-2,member-1,123.45,RE-20271-045\n")
        if node.get_payment_status("row-2") in PAID_STATUSES:
            return f"RE-2027-1045 is paid again as RE-20271-045, with exit code {result.returncode}"
        require_value("may pay an invoice twice" in result.stderr, f"row-2 is a duplicate: {result.stderr}")


run_reproduction(reproduce_bug)
