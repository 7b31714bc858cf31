"""After a failover, a later `high` payment takes the funds of a payment that waits for another's funds check.

docs/queue.md: a failover keeps the queue's order, and "a funded payment keeps its funds during that wait, also against
a later one of a higher priority". The ledger is paused, so the funds check takes 5 s. `--control` kills a follower.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster(replica_count=3) as cluster:
        submit_saved_payment(cluster.members[2][0], "warm-up", "member-3", 1)
        leader = require_value(wait_until(lambda: cluster.find_leader(0), 20), "member-0 has a leader")
        follower, node = (sibling for sibling in cluster.members[0] if sibling is not leader)
        cluster.ledger.pause()
        node.submit_payment("unfunded", "member-1", 100 * DEPOSIT, on_insufficient_funds="refuse")
        response = node.submit_payment("rent", "member-1", DEPOSIT, wait=1, on_insufficient_funds="refuse")
        require_value(response.status == 202, "rent waits")
        response = node.submit_payment("fee", "member-2", 1, wait=1, priority="high")
        require_value(response.status == 202 and response.body["status"] == "queued", "the funds of rent are reserved")
        require_value(node.get_payment_status("unfunded") == "queued", "the funds check is still open")
        (follower if IS_CONTROL else leader).kill()
        final_statuses = (*PAID_STATUSES, "refused")
        require_value(wait_until(lambda: node.get_payment_status("rent") in final_statuses, 40), "rent finishes")
        if node.get_payment_status("rent") == "refused":
            return f"rent was funded before fee was submitted, but is refused; fee is {node.get_payment_status('fee')}"


run_reproduction(lambda: retry_setup(reproduce_bug))
