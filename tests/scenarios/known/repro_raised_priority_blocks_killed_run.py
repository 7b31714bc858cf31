# open:
"""A file of over 4,000 rows is refused if its run is ended by SIGINT and one unsent row then becomes `high`.

`--control` repeats the unedited file.
"""

import contextlib
import os
import signal
from pathlib import Path

from support.client_calls import *

ROWS = [
    f"row-{index},member-1,0.01,INV-{index // 3},{index % 3},{'normal' if index % 3 else 'high'}"
    for index in range(6_000)
]


def find_client_pid(path) -> int:
    """Returns the process that has `path`, a file of this cluster, as an argument."""
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if os.fsencode(path) in Path("/proc", pid, "cmdline").read_bytes().split(b"\0"):
                return int(pid)
    raise ProcessLookupError(f"no process has the argument {path}")


def reproduce_bug() -> str | None:
    with create_cluster() as cluster:
        node, bulk_requests = cluster.nodes[0], []

        def write_rows(rows: list[str]):
            return write_file(cluster, "run.csv", "\n".join(["id,payee,amount,invoice,leg,priority", *rows]))

        def interrupt_second_request(data: bytes) -> bytes | None:
            if data.startswith(b"POST /v1/payments/bulk"):
                bulk_requests.append(data)
                if len(bulk_requests) == 2:
                    os.kill(find_client_pid(path), signal.SIGINT)
            if len(bulk_requests) > 1:
                return b"HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n"

        # A background shell job ignores SIGINT, and the client would inherit that disposition.
        signal.signal(signal.SIGINT, signal.default_int_handler)
        path = write_rows(ROWS)
        arguments = ["pay", "--file", path, "--yes"]
        proxy = Proxy(get_url(node))
        proxy.request_filter = interrupt_second_request
        result = run_client(cluster, [node], *arguments, "--retry-timeout", "5s", "--url", proxy.url)
        require_value(
            result.returncode in (-signal.SIGINT, 130),
            f"SIGINT ends the run: {result.returncode} {result.stderr[-300:]}",
        )
        if not IS_CONTROL:
            write_rows([*ROWS[:5_000], ROWS[5_000].replace("normal", "high"), *ROWS[5_001:]])
        result = run_client(cluster, [node], *arguments)
        if "may pay an invoice twice; nothing was submitted" in result.stderr:
            return f"the unsent legs are refused: {result.stderr.splitlines()[-1]}"
        require_value(result.returncode == 0, f"the repeat has no other error: {result.stderr[-300:]}")


run_reproduction(reproduce_bug)
