# fixed:
"""With two wrong clocks, a payment that is due in a day is paid now.

Needs faketime. The payer's node and the ledger restart with clocks that are 25 hours ahead, and no other member reaches the ledger.
With --control, the ledger's clock is correct.
"""

from support.prelude import *


def reproduce_bug() -> str | None:
    cluster = create_cluster()
    payer, *other_nodes = cluster.nodes
    proxy = create_ledger_proxy(cluster, other_nodes)
    with cluster:
        response = payer.submit_payment("tomorrow", "member-1", 700, process_after=format_time(time.time() + 86400))
        require_value(response.status == 202, "the payment is accepted")
        proxy.mode = "close"
        payer.kill()
        cluster.ledger.kill()
        start_with_faketime(cluster, cluster.ledger, "+0" if IS_CONTROL else "+25h")
        start_with_faketime(cluster, payer, "+25h")
        require_value(cluster.wait_until_ready([payer], 60), "the payer is ready")
        if wait_until(lambda: payer.get_payment_status("tomorrow") in PAID_STATUSES, 15, 0.2):
            return "a payment was saved a day before its process_after"
        return None


run_reproduction(reproduce_bug)
