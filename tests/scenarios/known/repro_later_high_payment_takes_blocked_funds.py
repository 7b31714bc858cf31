"""A payment that was due and funded is refused, because a later `high` one takes its funds while it is blocked.

docs/queue.md: "A funded payment keeps its funds during that wait." The ledger is paused, so the funds check takes 5 s.
`--control` omits the payment that awaits its refusal.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.nodes[0]
        submit_saved_payment(cluster.members[2][0], "warm-up", "member-3", 1)
        cluster.ledger.pause()
        if not IS_CONTROL:
            node.submit_payment("unfunded", "member-1", 100 * DEPOSIT, on_insufficient_funds="refuse")
        response = node.submit_payment("rent", "member-1", DEPOSIT, wait=1, on_insufficient_funds="refuse")
        require_value(response.status in (201, 202), "rent is accepted")
        require_value(node.submit_payment("fee", "member-2", 1, priority="high").status == 202, "fee is accepted")
        require_value(IS_CONTROL or node.get_payment_status("unfunded") == "queued", "the funds check is still open")
        require_value(wait_until(lambda: node.get_payment_status("rent") not in ("queued", "pending"), 30), "rent ends")
        if (status := node.get_payment_status("rent")) not in PAID_STATUSES:
            return f"rent was funded for 1 s before fee was submitted, but is {status}"


run_reproduction(reproduce_bug)
