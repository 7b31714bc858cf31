# open:
"""An unedited, interrupted run is refused after a spreadsheet saves the amounts of its result file as `0.1`.

The ids `T13-11` and `T131-1` differ only in punctuation. `--control` keeps the amounts as `0.10`.
"""

from support.client_calls import *

ROWS = [f"T{truck}-{day},member-1,0.10" for truck in range(1, 151) for day in range(1, 32)]


def reproduce_bug() -> str | None:
    with create_cluster() as cluster:
        node, bulk_requests = cluster.nodes[0], []
        path = write_file(cluster, "run.csv", "\n".join(["id,payee,amount", *ROWS]))
        arguments = ["pay", "--file", path, "--yes"]

        def reject_later_requests(data: bytes) -> bytes | None:
            if data.startswith(b"POST /v1/payments/bulk"):
                bulk_requests.append(data)
            if len(bulk_requests) > 1:
                return b"HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n"

        proxy = Proxy(get_url(node))
        proxy.request_filter = reject_later_requests
        result = run_client(cluster, [node], *arguments, "--url", proxy.url, "--retry-timeout", "5s")
        require_value("the run stopped" in result.stderr, f"the run is interrupted: {result.stderr[-300:]}")
        if not IS_CONTROL:
            result_path = path.with_suffix(".result.csv")
            result_path.write_bytes(result_path.read_bytes().replace(b",0.10,", b",0.1,"))
        result = run_client(cluster, [node], *arguments)
        if "may pay an invoice twice; nothing was submitted" in result.stderr:
            return f"the unedited file is refused: {result.stderr.splitlines()[-1]}"
        require_value(result.returncode == 0, f"the repeat has no other error: {result.stderr[-300:]}")


run_reproduction(reproduce_bug)
