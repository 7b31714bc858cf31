"""A connection is closed only after 30 s "without reading a response".

A client downloads a statement and reads 3,000 bytes every 100 ms for 45 s, like a slow importer at the end of a
pipe. It then reads the rest at once. With --control, it reads at full speed from the start.
"""

import http.client
import sys
import time

sys.dont_write_bytecode = True
from support.outside import *


def reproduce_fault():
    with Cluster(options=["--block-interval", "1s"]) as cluster:
        node = cluster.members[0][0]
        for start in range(0, 20_000, 5_000):
            submit_bulk_payments(
                node,
                [
                    {"id": f"leg-{index}", "payee": "member-1", "amount_minor": "1"}
                    for index in range(start, start + 5_000)
                ],
            )
        node.call_api("POST", "/v1/settlements")
        number = require_value(
            wait_until(lambda: node.call_api("GET", "/v1/payments/leg-10000").body.get("statement"), 40),
            "a statement exists",
        )
        connection = http.client.HTTPConnection("127.0.0.1", node.port, timeout=30)
        connection.request(
            "GET", f"/v1/statements/{number}?format=camt053", headers={"Authorization": f"Bearer {node.token}"}
        )
        response, deadline = connection.getresponse(), time.monotonic() + (0 if IS_CONTROL else 45)
        require_value(response.status == 200, "the export starts")
        byte_count = 0
        try:
            while chunk := response.read(3_000):
                byte_count += len(chunk)
                time.sleep(0.1 if time.monotonic() < deadline else 0)
        except (http.client.IncompleteRead, ConnectionResetError):
            return f"the node closed the connection after {byte_count} bytes, although the client read every 100 ms"
        print(f"the statement has {byte_count} bytes")


report_verdict(reproduce_fault)
