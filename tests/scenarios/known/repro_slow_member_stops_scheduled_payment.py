# fixed:
"""One member's slow clock stops the scheduled payments of a member whose clock is correct, until they expire.

As repro_other_members_clock_stops_payer.py, but member 1 is two days behind, and the payment has a `process_after`.
Needs faketime. `--control` gives member 1 the correct clock.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster:
        node, slow_node = cluster.nodes[:2]
        wait_for_next_block(cluster)
        slow_node.kill()
        start_with_faketime(cluster, slow_node, "+0" if IS_CONTROL else "-2d")
        require_value(cluster.wait_until_ready(cluster.nodes, 60), "every member is ready")
        for server in (cluster.nodes[3], cluster.ledger, node):
            server.kill()
        start_member(cluster, 0)
        submit_saved_payment(node, "first", "member-2", 1)
        times = {"process_after": format_time(time.time() + 1), "expires_at": format_time(time.time() + 11)}
        response = node.submit_payment("fuel", "member-2", 1, wait=12, **times)
        require_value(response.status in (201, 202), "fuel is accepted")
        if response.status == 202:
            cluster.ledger.start()
            wait_until(lambda: node.get_payment_status("fuel") != "queued", 15)
            return f"fuel is funded, due and unpaid, and then {node.get_payment_status('fuel')}: {response.body}"


run_reproduction(reproduce_bug)
