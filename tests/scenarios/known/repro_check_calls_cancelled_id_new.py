"""Without any fault, a check and a dry run call an id new although its cancellation got 404, so it is never paid.

With --control, the payment is queued before it is cancelled.
"""

import json

from support.client_calls import *


def reproduce_bug():
    with create_cluster() as cluster:
        node, due_time = cluster.nodes[0], format_time(time.time() + 86400)
        if IS_CONTROL:
            node.submit_payment("INV-1", "member-1", 1000, process_after=due_time)
        require_value(cancel_payment(node, "INV-1").status in (200, 404), "the cancellation is confirmed")
        path = write_file(cluster, "run.csv", f"id,payee,amount,process_after\nINV-1,member-1,10.00,{due_time}\n")
        preview = run_client(cluster, [node], "pay", "--file", path, "--dry-run", "--json")
        run_client(cluster, [node], "pay", "--file", path, "--yes")
        require_value(read_result_rows(path)[0]["status"] == "cancelled", "the run reports the row as cancelled")
        if json.loads(preview.stdout)["new_count"] and not preview.stderr:
            return f"the dry run has no warning and counts the cancelled row as new: {preview.stdout}"


run_reproduction(reproduce_bug)
