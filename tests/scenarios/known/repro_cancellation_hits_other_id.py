"""After 200 or 404 from a cancellation, that id is never paid. No proxy is involved.

Trigger: the cancellation of the unused id `"INV-7"` must not cancel the payment `INV-7`. With --control, it names `INV-8`.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster:
        node, other_id = cluster.nodes[0], "INV-7"
        response = node.submit_payment(other_id, "member-2", 500, process_after=format_time(time.time() + 3600))
        require_value(response.status == 202, f"{other_id} is queued")
        response = cancel_payment(node, f"%22INV-{8 if IS_CONTROL else 7}%22")
        print_log(f"cancellation: {response.status}, id {response.body.get('id')}")
        return response.body.get("id") == other_id and "the cancellation of another id cancelled INV-7"


run_reproduction(reproduce_bug)
