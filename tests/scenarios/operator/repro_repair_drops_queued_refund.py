"""A repair that gives up a readable log must return every unfinished payment of it to the queue.

The member has one node, whose `history` and `index/` are lost. With --control, the queued payment is no refund.
"""

import os
import shutil

from common import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.members[0][0]
        original = cluster.members[1][0].submit_payment("original", "member-0", 500, wait=15)
        require_value(original.status == 201, "the original payment is saved")
        # Both generations of the log must refer to a non-empty history.
        submit_saved_payments(node, [f"old-{index}" for index in range(200_000)], "member-2")
        due_time = format_time(time.time() + 3600)
        fields = {} if IS_CONTROL else {"refund_of": {"payer": "member-1", "sequence": original.body["sequence"]}}
        for payment_id, extra_fields in [("plain", {}), ("refund", fields)]:
            response = node.submit_payment(payment_id, "member-1", 5, process_after=due_time, **extra_fields)
            require_value(response.status == 202, f"{payment_id} is queued, got {response.body}")

        stop_server(node)
        os.remove(os.path.join(node.data_directory, "history"))
        shutil.rmtree(os.path.join(node.data_directory, "index"))
        node.start()
        require_value(cluster.wait_until_ready([node], 90), "the node is ready after its repair")
        require_value(get_body(node, "/v1/payments/plain")["status"] == "queued", "the plain payment is queued again")
        response = wait_until(
            lambda: (it := node.call_api("GET", "/v1/payments/refund")).status in (200, 404) and it, 30
        )
        if require_value(response, "the lookup is answered").status == 404:
            events = [it["type"] for it in node.read_feed() or [] if it["data"].get("id") == "refund"]
            return f"the queued refund gets 404, and has the events {events}; the log says {read_errors(node, 1)}"


run_reproduction(reproduce_bug)
