"""A key in the Idempotency-Key header names the same payment as that key in a path.

The IETF draft defines the header's value as a structured-field string, which has quotes on the wire.
With --control, the value has no quotes.
"""

import http.client
import json
import sys
import time

sys.dont_write_bytecode = True
from support.outside import *

KEY = "5b1c7c52-0d6e-4f0b-9a41-6f3f2f8f1e27"


def reproduce_fault():
    with Cluster(options=["--block-interval", "1s"]) as cluster:
        payer = cluster.members[0][0]
        body = {"payee": "member-1", "amount_minor": "125000", "process_after": format_time(time.time() + 8)}
        headers = {"Authorization": f"Bearer {payer.token}", "Idempotency-Key": KEY if IS_CONTROL else f'"{KEY}"'}
        connection = http.client.HTTPConnection("127.0.0.1", payer.port, timeout=20)
        connection.request("POST", "/v1/payments", json.dumps(body), headers)
        submission_status = connection.getresponse().status
        require_value(
            submission_status in (202, 400), f"the payment is queued or rejected, but got {submission_status}"
        )
        cancellation = payer.call_api("POST", f"/v1/payments/{KEY}/cancel")
        print(
            f"submission: {submission_status}; cancellation: {cancellation.status} {cancellation.body.get('code', '')}"
        )
        require_value(cancellation.status in (200, 404), "the cancellation gets 200 or 404")
        received_ids = wait_until(lambda: list_received_ids(cluster.members[1][0]), 15, 0.5)
        if received_ids:
            return f"the cancellation got {cancellation.status}, and the payee then received {received_ids}"


report_verdict(reproduce_fault)
