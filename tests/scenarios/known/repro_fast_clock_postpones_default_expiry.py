# fixed:
# fixed: --member-down
"""One fast clock dates a payment during a ledger outage, so the payment outlives its default expiry of 24 h.

Member 0 starts 30 days ahead and reaches every member. It accepts an unfunded payment. Its clock is then corrected,
and every server restarts two days later, which faketime simulates. `--control` starts with the correct clock.
`--member-down` also stops member 3 for the outage, so the other members are no quorum without member 0.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster:
        node, servers = cluster.nodes[0], [cluster.ledger, *cluster.nodes]
        node.kill()
        cluster.ledger.kill()
        member_count = 3 if "--member-down" in sys.argv else 4
        for stopped_node in cluster.nodes[member_count:]:
            stopped_node.kill()
        start_with_faketime(cluster, node, "+0" if IS_CONTROL else "+30d")
        require_value(cluster.wait_until_ready([node], 60), "member 0 is ready")
        is_connected = wait_until(lambda: get_member_status(node).get("connected_member_count") == member_count, 30)
        require_value(is_connected, "the running members connect")
        time.sleep(1)
        require_value(node.submit_payment("rent", "member-1", DEPOSIT + 1).status == 202, "rent is accepted")
        metrics = node.call_api("GET", "/metrics").raw.decode().splitlines()
        print_log([line for line in metrics if line.startswith("kupari_clock_error_seconds")])
        for server in servers:
            server.kill()
        for server in servers:
            start_with_faketime(cluster, server, "+2d")
        require_value(cluster.wait_until_ready(cluster.nodes, 60), "every member is ready")
        wait_until(lambda: node.get_payment_status("rent") == "expired", 10)
        submit_saved_payment(cluster.nodes[2], "funds", "member-0", 1)
        if wait_until(lambda: node.get_payment_status("rent") in PAID_STATUSES, 5):
            return f"rent is paid 48 h after its acceptance: {get_payment(node, 'rent')}"
        require_value(node.get_payment_status("rent") == "expired", "rent is expired")


run_reproduction(reproduce_bug)
