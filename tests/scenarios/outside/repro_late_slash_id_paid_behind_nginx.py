"""Behind nginx with `proxy_pass http://NODE/;`, the cancellation of an id that ends in a slash gets 404, and its late submission is paid.

With --control, the id has no slash.
"""

import sys
import urllib.parse

sys.dont_write_bytecode = True
from support.outside import *

PAYMENT_ID = "q3Zx9" if IS_CONTROL else "q3Zx9/"


def reproduce_fault():
    with Cluster(options=["--block-interval", "1s"]) as cluster:
        payer = cluster.members[0][0]
        with Nginx(cluster.root_directory, f"location / {{ proxy_pass http://127.0.0.1:{payer.port}/; }}") as proxy:
            client = proxy.create_client(payer)
            cancellation = client.call_api("POST", f"/v1/payments/{urllib.parse.quote(PAYMENT_ID, safe='')}/cancel")
            submission = client.submit_payment(PAYMENT_ID, "member-1", 700, wait=10)
        if cancellation.status in (200, 404) and submission.status == 201:
            return f"the cancellation of {PAYMENT_ID} got {cancellation.status}, and its submission was saved"


report_verdict(reproduce_fault)
