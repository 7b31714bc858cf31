"""After 200 or 404 from a cancellation, that id is never paid. No proxy is involved.

Trigger: a payment `INV-7/` is queued, and the cancellation of `INV-7` precedes its submission.
With --control, the other payment is `INV-7-b`.
--quoted: the cancellation of the unused id `"INV-7"` must not cancel the payment `INV-7`. With --control, it names `INV-8`.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster:
        node, is_quoted = cluster.nodes[0], "--quoted" in sys.argv
        other_id = "INV-7" if is_quoted else "INV-7-b" if IS_CONTROL else "INV-7/"
        response = node.submit_payment(other_id, "member-2", 500, process_after=format_time(time.time() + 3600))
        require_value(response.status == 202, f"{other_id} is queued")
        response = cancel_payment(node, f"%22INV-{8 if IS_CONTROL else 7}%22" if is_quoted else "INV-7")
        print_log(f"cancellation: {response.status}, id {response.body.get('id')}")
        if is_quoted:
            return response.body.get("id") == other_id and "the cancellation of another id cancelled INV-7"
        status = node.submit_payment("INV-7", "member-1", 100, wait=10).body.get("status")
        if response.status in (200, 404) and status in PAID_STATUSES:
            return f"INV-7 is {status} after its cancellation got {response.status}"


run_reproduction(reproduce_bug)
