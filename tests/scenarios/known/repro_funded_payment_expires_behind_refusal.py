"""In a ledger outage, a funded payment expires while an unrelated payment awaits its refusal.

docs/queue.md: "a payment that waits never blocks another". `--control` omits the payment that awaits its refusal.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.nodes[0]
        submit_saved_payment(node, "earlier", "member-1", 1)
        cluster.ledger.kill()
        if not IS_CONTROL:
            node.submit_payment("unfunded", "member-1", 100 * DEPOSIT, on_insufficient_funds="refuse")
        response = node.submit_payment("funded", "member-2", 1, wait=15, expires_at=format_time(time.time() + 3))
        require_value(response.status in (200, 201), f"the payment finishes: {response.body}")
        if response.body["status"] not in PAID_STATUSES:
            return f"a payment of 1 is {response.body['status']} with a balance of {get_saved_balance(node)}"


run_reproduction(reproduce_bug)
