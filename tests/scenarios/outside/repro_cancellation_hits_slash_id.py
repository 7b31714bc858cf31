# fixed:
# fixed: --decoding-proxy
# open: --decoding-proxy --unused-id
"""The cancellation of `a` also cancels a later payment `a/`.

With --decoding-proxy, KUPARI_OLD_BINARY queues the payments `a` and `a/`. After the upgrade, the cancellation of `a/`
through nginx with `proxy_pass http://NODE/;` cancels `a`. Each must still be cancellable by itself.
With --unused-id, only `a` is a payment, and there is no upgrade.
With --control, the id is `a-` instead of `a/`.
"""

import os
import sys
import urllib.parse

sys.dont_write_bytecode = True
from support import client_calls
from support.operator_commands import upgrade_servers
from support.outside import *

SLASH_ID = "a-" if IS_CONTROL else "a/"
SLASH_PATH = f"/v1/payments/{urllib.parse.quote(SLASH_ID, safe='')}"
DEPOSIT = 1000
OPTIONS = ["--replicas", "1", "--block-interval", "500ms", "--deposit", str(DEPOSIT)]


def cancel_through_proxy() -> str | None:
    with Cluster(os.environ["KUPARI_OLD_BINARY"], options=OPTIONS) as cluster:
        payer = cluster.members[0][0]
        for payment_id in ("a", SLASH_ID):
            require_value(payer.submit_payment(payment_id, "member-1", DEPOSIT + 1).status == 202, "it is queued")
        upgrade_servers(cluster, [cluster.ledger] + cluster.nodes)
        require_value(cluster.wait_until_ready(cluster.nodes, 60), "the upgraded nodes are ready")
        get_version = lambda: payer.call_api("GET", "/v1/status").body.get("node", {}).get("format_version")
        require_value(wait_until(lambda: get_version() == 9, 120), "format version 9 is active")
        list_statuses = lambda: [payer.call_api("GET", it).body.get("status") for it in ("/v1/payments/a", SLASH_PATH)]
        with Nginx(cluster.root_directory, f"location / {{ proxy_pass http://127.0.0.1:{payer.port}/; }}") as proxy:
            client = proxy.create_client(payer)
            require_value(client.call_api("POST", f"{SLASH_PATH}/cancel", timeout=15).status, "nginx answers")
            if list_statuses()[0] == "cancelled":
                return f"the cancellation of {SLASH_ID} cancelled a"
            for payment_id, expected in [(SLASH_ID, ["queued", "cancelled"]), ("a", ["cancelled", "cancelled"])]:
                result = client_calls.run_client(cluster, [client], "cancel", "--id", payment_id)
                if list_statuses() != expected:
                    return f"after kupari cancel --id {payment_id}, the statuses are {list_statuses()}: {result.stderr}"
        return None


def reproduce_fault() -> str | None:
    if "--decoding-proxy" in sys.argv and "--unused-id" not in sys.argv:
        return cancel_through_proxy()
    with Cluster(options=OPTIONS) as cluster:
        payer = cluster.members[0][0]
        require_value(payer.submit_payment("a", "member-1", DEPOSIT + 1).status == 202, "a is queued")
        if "--decoding-proxy" in sys.argv:
            cancelled_id, other_id = SLASH_ID, "a"
            with Nginx(cluster.root_directory, f"location / {{ proxy_pass http://127.0.0.1:{payer.port}/; }}") as proxy:
                response = proxy.create_client(payer).call_api("POST", f"{SLASH_PATH}/cancel", timeout=15)
                require_value(response.status, "nginx answers")
        else:
            cancelled_id, other_id = "a", SLASH_ID
            require_value(payer.call_api("POST", "/v1/payments/a/cancel", timeout=15).status == 200, "a is cancelled")
        if payer.submit_payment(other_id, "member-1", DEPOSIT + 1).body.get("status") == "cancelled":
            return f"the cancellation of {cancelled_id} cancelled {other_id}"
        return None


report_verdict(reproduce_fault)
