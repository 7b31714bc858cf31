"""A sole writer shows a change to the queue only after a later certified header.

A pair runs on one node and is cut off. A submission gets 503. The balance must not show the payment then.

--control omits the submission.
"""

import sys
import time

sys.dont_write_bytecode = True
from support.fault_cluster import Cluster, format_time, require_value, run_reproduction, wait_until


def reproduce_fault():
    with Cluster(options=["--block-interval", "500ms"]) as cluster:
        writer = require_value(cluster.find_leader(1), "member 1 has a leader")
        cluster.members[1][1 - writer.replica].kill()
        require_value(
            wait_until(lambda: writer.submit_payment("first", "member-0", 1, wait=1).status == 201, 30),
            "the survivor pays",
        )
        cluster.partition_members([1], [0, 2, 3])
        time.sleep(1)
        if "--control" not in sys.argv:
            body = {
                "id": "invoice",
                "payee": "member-0",
                "amount_minor": "700",
                "process_after": format_time(time.time() + 3600),
            }
            require_value(writer.call_api("POST", "/v1/payments", body, 30).status == 503, "the submission gets 503")
        queued_minor = writer.call_api("GET", "/v1/balance", timeout=30).body.get("queued_minor", "0")
        return (
            f"/v1/balance has queued_minor {queued_minor} for an acceptance that no header follows"
            if queued_minor != "0"
            else None
        )


run_reproduction(reproduce_fault)
