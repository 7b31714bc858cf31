"""After 200 or 404 from a cancellation, that id is never paid.

nginx has default settings and `proxy_pass http://NODE/;`, so it decodes %2F before it forwards a path.
The client percent-encodes the id, as docs/api.md says. With --control, the id has no slash.
"""

import sys
import time
import urllib.parse

sys.dont_write_bytecode = True
from support.outside import *

PAYMENT_ID = "INV-2027-0042" if IS_CONTROL else "INV/2027/0042"


def reproduce_fault():
    with Cluster(options=["--block-interval", "1s"]) as cluster:
        payer = cluster.members[0][0]
        with Nginx(cluster.root_directory, f"location / {{ proxy_pass http://127.0.0.1:{payer.port}/; }}") as proxy:
            client = proxy.create_client(payer)
            submission = client.submit_payment(
                PAYMENT_ID, "member-1", 125000, process_after=format_time(time.time() + 8)
            )
            require_value(submission.status == 202, "the payment is queued")
            cancellation = client.call_api("POST", f"/v1/payments/{urllib.parse.quote(PAYMENT_ID, safe='')}/cancel")
            require_value(cancellation.status, "the cancellation is answered")
            print(f"cancellation of {PAYMENT_ID}: {cancellation.status} {cancellation.body.get('code', '')}")
        is_paid = wait_until(lambda: PAYMENT_ID in list_received_ids(cluster.members[1][0]), 15, 0.5)
        if cancellation.status in (200, 404) and is_paid:
            return f"the cancellation got {cancellation.status}, and the payee then received {PAYMENT_ID}"


report_verdict(reproduce_fault)
