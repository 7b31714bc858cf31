"""docs/paying.md: waiting for a rate limit does not count toward `--retry-timeout`. It does if `retry_after_ms` is below 200.

A proxy answers submissions with `rate_limited` for 8 s, as a node does while another client uses up the token's rate.
With --control, `retry_after_ms` is 250 instead of 10.
"""

import json

from support.client_calls import *

LIMIT_SECONDS = 8
PROBLEM = {
    "status": 429,
    "title": "Too Many Requests",
    "code": "rate_limited",
    "detail": "the token exceeds api.max_requests_per_second",
    "retryable": True,
    "retry_after_ms": 250 if IS_CONTROL else 10,
}


def reproduce_bug():
    body = json.dumps(PROBLEM).encode()
    head = b"HTTP/1.1 429 Too Many Requests\r\nContent-Type: application/problem+json\r\nConnection: close\r\n"
    response = head + b"Content-Length: %d\r\n\r\n" % len(body) + body
    with create_cluster() as cluster:
        node, end_time = cluster.nodes[0], time.monotonic() + LIMIT_SECONDS
        proxy = Proxy(get_url(node))
        proxy.request_filter = lambda data: response if b"POST /v1/" in data and time.monotonic() < end_time else None
        options = ["--payee", "member-1", "--amount", "1", "--url", proxy.url, "--retry-timeout", "3s"]
        result = run_client(cluster, [node], "pay", "--id", "INV-1", *options)
        if result.returncode != 0:
            require_value("rate_limited" in result.stderr, f"the command fails at the rate limit: {result.stderr}")
            return f"the command stops while it waits only for a rate limit: {result.stderr.strip()}"


run_reproduction(reproduce_bug)
