"""After a start with a fast clock, a payment that is due in two hours reserves the balance and blocks funded payments.

Member 0 runs with that clock while the other members are paused, then restarts with the correct one.
Needs faketime. `--control` never changes the clock.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.nodes[0]
        for payment_id, amount, delay in [("unfunded", 2 * DEPOSIT, 3600), ("rent", DEPOSIT, 7200)]:
            options = {"process_after": format_time(time.time() + delay), "on_insufficient_funds": "refuse"}
            response = node.submit_payment(payment_id, "member-1", amount, **options)
            require_value(response.status == 202, f"{payment_id} is accepted")
        node.kill()
        other_servers = [cluster.ledger, *cluster.nodes[1:]]
        for server in other_servers:
            server.pause()
        start_with_faketime(cluster, node, "+0" if IS_CONTROL else "+3h")
        time.sleep(2)
        cluster.ledger.resume()
        time.sleep(3)
        node.kill()
        for server in other_servers:
            server.resume()
        start_member(cluster, 0)
        require_value(node.submit_payment("fuel", "member-1", 1).status in (201, 202), "fuel is accepted")
        if not wait_until(lambda: node.get_payment_status("fuel") in PAID_STATUSES, 30):
            return f"fuel is due and funded, but is not paid within 30 s: {get_payment(node, 'fuel')}"


run_reproduction(reproduce_bug)
