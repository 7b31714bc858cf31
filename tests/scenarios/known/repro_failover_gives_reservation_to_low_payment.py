"""After a failover, a later `high` payment takes the reserved funds of rent, if an earlier `low` payment is queued.

Three payments arrive while a batch is late, so one scan sees them all and reserves the balance for rent.
The ledger is paused, so the funds check takes 5 s. `--control` kills a follower instead of the leader.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster(replica_count=3) as cluster:
        submit_saved_payment(cluster.members[0][0], "warm-up", "member-1", 1)
        leader = require_value(wait_until(lambda: cluster.find_leader(0), 20), "member-0 has a leader")
        follower, node = (sibling for sibling in cluster.members[0] if sibling is not leader)
        absent_nodes = cluster.members[2] + cluster.members[3]
        for server in [cluster.ledger, *absent_nodes]:
            server.pause()
        for payment_id, amount, priority, policy in [
            ("pending", 1, "normal", "queue"),
            ("prepayment", DEPOSIT // 2, "low", "queue"),
            ("unfunded", 100 * DEPOSIT, "normal", "refuse"),
            ("rent", DEPOSIT - 2, "normal", "refuse"),
        ]:
            options = {"priority": priority, "on_insufficient_funds": policy}
            response = node.submit_payment(payment_id, "member-1", amount, **options)
            require_value(response.status == 202, f"{payment_id} is accepted")
            if payment_id == "pending":
                # Until its batch is late, the payer would batch each further payment by itself.
                is_stalled = wait_until(lambda: "a quorum" in str(leader.get_status().get("waiting_on")), 20)
                require_value(is_stalled, "the batch is late")
        for absent_node in absent_nodes:
            absent_node.resume()
        require_value(wait_until(lambda: node.get_payment_status("pending") in PAID_STATUSES, 20), "the batch is saved")
        time.sleep(0.5)
        response = node.submit_payment("fee", "member-2", 1, wait=1, priority="high")
        require_value(response.status == 202 and response.body["status"] == "queued", "the funds of rent are reserved")
        require_value(node.get_payment_status("unfunded") == "queued", "the funds check is still open")
        (follower if IS_CONTROL else leader).kill()
        final_statuses = (*PAID_STATUSES, "refused")
        require_value(wait_until(lambda: node.get_payment_status("rent") in final_statuses, 40), "rent finishes")
        if node.get_payment_status("rent") == "refused":
            return f"rent was funded before fee was submitted, but is refused; fee is {node.get_payment_status('fee')}"


run_reproduction(lambda: retry_setup(reproduce_bug))
