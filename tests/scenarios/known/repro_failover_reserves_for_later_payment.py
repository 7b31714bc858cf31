# fixed:
# fixed: --unscanned
"""A new leader reserves the balance for a later `low` payment, and refuses the earlier `high` one.

Member 0 has no quorum while it accepts the payments, and its leader is killed. The pending header is the
empty one of a cancellation. `--control` kills a follower.
With `--unscanned`, the `high` payment is the last, and both follow the unfunded one. No scan has reserved any funds.
"""

from support.prelude import *


def create_row(payment_id, amount, priority):
    row = {"id": payment_id, "payee": "member-1", "amount_minor": str(amount)}
    return {**row, "priority": priority, "on_insufficient_funds": "refuse"}


def reproduce_bug():
    with create_cluster(replica_count=3) as cluster:
        submit_saved_payment(cluster.members[0][0], "warm-up", "member-1", 1)
        leader = require_value(wait_until(lambda: cluster.find_leader(0), 20), "member-0 has a leader")
        follower, node = (sibling for sibling in cluster.members[0] if sibling is not leader)
        absent_nodes = cluster.members[2] + cluster.members[3]
        for absent_node in absent_nodes:
            absent_node.pause()
        leader.call_api("POST", "/v1/payments/unused/cancel", timeout=1)
        rows = [create_row("payroll", DEPOSIT - 1, "high")]
        rows += [create_row("unfunded", 2 * DEPOSIT, "normal"), create_row("fee", 1, "low")]
        for request_rows in [rows[1:], rows[:1]] if "--unscanned" in sys.argv else [rows]:
            response = leader.call_api("POST", "/v1/payments/bulk", request_rows, timeout=20)
            require_value(response.status == 200, f"the bulk request got {response.status}")
            time.sleep(0.5)
        require_value(node.get_payment_status("payroll") == "queued", "payroll is queued")
        (follower if IS_CONTROL else leader).kill()
        for absent_node in absent_nodes:
            absent_node.resume()
        final_statuses = (*PAID_STATUSES, "refused")
        require_value(wait_until(lambda: node.get_payment_status("payroll") in final_statuses, 40), "payroll finishes")
        if node.get_payment_status("payroll") == "refused":
            return f"payroll (high, funded) is refused; fee (low) is {node.get_payment_status('fee')}"


run_reproduction(reproduce_bug)
