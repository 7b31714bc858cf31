"""After a failover, an earlier `queue` payment that new funds have covered takes the reserved funds of rent.

No batch is pending when any payment is accepted, and all have the priority `normal`. The ledger is paused, so the
funds check takes 5 s. `--control` kills a follower instead of the leader.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster(replica_count=3) as cluster:
        submit_saved_payment(cluster.members[0][0], "warm-up", "member-1", 1)
        leader = require_value(wait_until(lambda: cluster.find_leader(0), 20), "member-0 has a leader")
        follower, node = (sibling for sibling in cluster.members[0] if sibling is not leader)
        cluster.ledger.pause()
        for payment_id, amount, policy in [
            ("prepayment", DEPOSIT * 3 // 2, "queue"),
            ("unfunded", 100 * DEPOSIT, "refuse"),
            ("rent", DEPOSIT // 2, "refuse"),
        ]:
            response = node.submit_payment(payment_id, "member-1", amount, on_insufficient_funds=policy)
            require_value(response.status == 202, f"{payment_id} is accepted")
            time.sleep(0.5)
        submit_saved_payment(cluster.members[2][0], "income", "member-0", DEPOSIT * 3 // 5)
        require_value(wait_until(lambda: get_saved_balance(node) > DEPOSIT, 2), "member-0 has the income")
        time.sleep(0.5)
        statuses = {node.get_payment_status(payment_id) for payment_id in ("prepayment", "rent", "unfunded")}
        require_value(statuses == {"queued"}, "the funds check is open, and the funds of rent are reserved")
        (follower if IS_CONTROL else leader).kill()
        final_statuses = (*PAID_STATUSES, "refused")
        require_value(wait_until(lambda: node.get_payment_status("rent") in final_statuses, 40), "rent finishes")
        if node.get_payment_status("rent") == "refused":
            return f"rent had reserved funds, but is refused; prepayment is {node.get_payment_status('prepayment')}"


run_reproduction(lambda: retry_setup(reproduce_bug))
