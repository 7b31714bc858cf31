# fixed:
# open: --decoding-proxy
"""The cancellation of `a` also cancels a later payment `a/`.

With --decoding-proxy, the cancellation of `a/` through nginx with `proxy_pass http://NODE/;` cancels the queued payment `a`.
With --control, the id is `a-` instead of `a/`.
"""

import sys
import urllib.parse

sys.dont_write_bytecode = True
from support.outside import *

SLASH_ID = "a-" if IS_CONTROL else "a/"
DEPOSIT = 1000


def reproduce_fault() -> str | None:
    with Cluster(options=["--replicas", "1", "--block-interval", "1s", "--deposit", str(DEPOSIT)]) as cluster:
        payer = cluster.members[0][0]
        require_value(payer.submit_payment("a", "member-1", DEPOSIT + 1).status == 202, "a is queued")
        if "--decoding-proxy" in sys.argv:
            cancelled_id, other_id = SLASH_ID, "a"
            with Nginx(cluster.root_directory, f"location / {{ proxy_pass http://127.0.0.1:{payer.port}/; }}") as proxy:
                path = f"/v1/payments/{urllib.parse.quote(SLASH_ID, safe='')}/cancel"
                require_value(proxy.create_client(payer).call_api("POST", path, timeout=15).status, "nginx answers")
        else:
            cancelled_id, other_id = "a", SLASH_ID
            require_value(payer.call_api("POST", "/v1/payments/a/cancel", timeout=15).status == 200, "a is cancelled")
        if payer.submit_payment(other_id, "member-1", DEPOSIT + 1).body.get("status") == "cancelled":
            return f"the cancellation of {cancelled_id} cancelled {other_id}"
        return None


report_verdict(reproduce_fault)
