"""A quoted Idempotency-Key that was cancelled (404) before the upgrade is paid when its submission arrives after it.

Needs KUPARI_OLD_BINARY, a build that takes the key literally. With --control, the cancellation follows the upgrade.
"""

import json
import urllib.request

from support import *


def reproduce_bug():
    with Cluster(
        binary=os.environ["KUPARI_OLD_BINARY"], options=["--replicas", "1", "--block-interval", "500ms"]
    ) as cluster:
        node, servers = cluster.nodes[0], [cluster.ledger] + cluster.nodes
        if not IS_CONTROL:
            require_value(cancel_payment(node, "%22key-1%22").status == 404, "the cancellation gets 404")
        for server in servers:
            server.kill()
        for server in servers:
            server.binary = os.environ["KUPARI_BINARY"]
            server.start()
        require_value(cluster.wait_until_ready(cluster.nodes, 60), "the upgraded nodes are ready")
        if IS_CONTROL:
            require_value(cancel_payment(node, "%22key-1%22").status == 404, "the cancellation gets 404")
        request = urllib.request.Request(
            f"http://127.0.0.1:{node.port}/v1/payments?wait=20s",
            json.dumps({"payee": "member-1", "amount_minor": "100"}).encode(),
            {"Authorization": f"Bearer {node.token}", "Content-Type": "application/json", "Idempotency-Key": '"key-1"'},
        )
        payment = json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30))
        print_log(payment["id"], payment["status"])
        if payment["status"] in PAID_STATUSES:
            return "the key is paid after its cancellation got 404"


run_reproduction(reproduce_bug)
