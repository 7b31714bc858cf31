# fixed:
# fixed: --hold
# fixed: --approval
"""`kupari pay --process-after` takes 2 s, because it asks the node to wait for a status that cannot come in that time.

A proxy records the `wait` of the first submission. `--hold` makes the payment a hold instead, and `--approval`
one that needs an approval.
"""

import re

from support.client_calls import *


def reproduce_bug():
    with create_cluster() as cluster:
        node, waits = cluster.nodes[0], []
        proxy = Proxy(get_url(node))
        proxy.request_filter = lambda data: waits.extend(re.findall(rb"POST /v1/payments\?wait=(\w+)", data))
        options = ["--hold"] if "--hold" in sys.argv else ["--process-after", "2999-01-01T00:00Z"]
        expected_status = 0
        if "--approval" in sys.argv:
            rules = ["--name", "clerk", "--permissions", "pay", "--approval-above", "0.50"]
            node.token = run_client(cluster, [node], "tokens", "create", *rules).stdout.strip()
            options, expected_status = [], 1
        arguments = ["pay", "--payee", "member-1", "--amount", "1", "--url", proxy.url, *options]
        result = run_client(cluster, [node], *arguments)
        require_value(
            result.returncode == expected_status and waits, f"kupari pay submits the payment: {result.stderr}"
        )
        if waits[0] != b"0ms":
            return f"the first submission has wait={waits[0].decode()}"


run_reproduction(reproduce_bug)
