"""A payment that was queued under a quoted `Idempotency-Key` before the upgrade is paid after its cancellation gets 404.

Needs KUPARI_OLD_BINARY, of data version 2 or 3. The client cancels the key without its quotes, as the changelog requires.
With --control, the payment is submitted after the upgrade.
"""

import urllib.request

from support.operator_commands import *


def submit_with_quoted_key(node):
    body = json.dumps({"payee": "member-1", "amount_minor": str(DEPOSIT + 1)}).encode()
    headers = {"Authorization": "Bearer " + node.token, "Content-Type": "application/json"}
    headers["Idempotency-Key"] = '"invoice-1"'
    request = urllib.request.Request(f"http://127.0.0.1:{node.port}/v1/payments", body, headers)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10) as response:
        require_value(response.status == 202, "the payment is queued")


def reproduce_bug():
    options = ["--replicas", "1", "--block-interval", "500ms", "--deposit", str(DEPOSIT)]
    with Cluster(os.environ["KUPARI_OLD_BINARY"], options=options) as cluster:
        node, payee = cluster.nodes[:2]
        if not IS_CONTROL:
            submit_with_quoted_key(node)
        upgrade_servers(cluster, [cluster.ledger] + cluster.nodes)
        require_value(cluster.wait_until_ready(cluster.nodes, 30), "the upgraded nodes are ready")
        if IS_CONTROL:
            submit_with_quoted_key(node)
        status = cancel_payment(node, "invoice-1").status
        require_value(status in (200, 404, 409), f"the cancellation gets a definite answer, got {status}")
        submit_saved_payment(cluster.nodes[2], "funds", "member-0", 10)
        if status != 409 and wait_until(lambda: list_received_ids(payee), 4, 0.5):
            return f"the cancellation got {status}, but the payee received {list_received_ids(payee)}"


run_reproduction(reproduce_bug)
