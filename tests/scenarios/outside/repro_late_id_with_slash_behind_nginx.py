"""After 404 from a cancellation, that id is never paid.

nginx decodes %2F, so the cancellation of `/INV-7` arrives as one of `INV-7`. With --control, the id has no slash.
"""

import urllib.parse

from harness import *

PAYMENT_ID = "INV-7" if IS_CONTROL else "/INV-7"


def reproduce_fault():
    with Cluster(options=["--block-interval", "1s"]) as cluster:
        payer = cluster.members[0][0]
        with Nginx(cluster.root_directory, f"location / {{ proxy_pass http://127.0.0.1:{payer.port}/; }}") as proxy:
            client, path = proxy.create_client(payer), f"/v1/payments/{urllib.parse.quote(PAYMENT_ID, safe='')}/cancel"
            cancellation = client.call_api("POST", path, timeout=30)
            require_value(400 <= cancellation.status < 500, "the cancellation gets a final answer")
            if cancellation.status == 404 and client.submit_payment(PAYMENT_ID, "member-1", 100, wait=20).status == 201:
                return f"the cancellation got 404, and {PAYMENT_ID} was then saved"


report_verdict(reproduce_fault)
