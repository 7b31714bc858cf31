"""A `low` payment takes the funds of a due and funded `high` one, while an unrelated payment awaits its refusal.

docs/queue.md offers the funds to `high` first. The ledger is paused, so the funds check takes 5 s.
`--control` omits the payment that awaits its refusal.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.nodes[0]
        response = node.submit_payment("low", "member-1", DEPOSIT + 100, priority="low")
        require_value(response.status == 202, "the low payment is queued")
        cluster.ledger.pause()
        time.sleep(0.2)
        if not IS_CONTROL:
            node.submit_payment("unfunded", "member-1", 100 * DEPOSIT, priority="high", on_insufficient_funds="refuse")
        response = node.submit_payment("high", "member-1", DEPOSIT + 100, priority="high")
        require_value(response.status == 202, "the high payment is queued")
        submit_saved_payment(cluster.members[2][0], "incoming", "member-0", 100)
        require_value(wait_until(lambda: get_saved_balance(node) == 0, 20), "one payment is paid")
        statuses = {payment_id: node.get_payment_status(payment_id) for payment_id in ("high", "low")}
        if statuses["high"] not in PAID_STATUSES:
            return f"both payments were due before the funds arrived, and the statuses are {statuses}"


run_reproduction(reproduce_bug)
