# fixed:
"""One fast clock keeps a funded payment from being paid during a ledger outage, although every member is connected.

Member 0 restarts one hour ahead, and accepts a payment that expires in 10 s.
Needs faketime. `--control` restarts it with the correct clock.
"""

from support.prelude import *


def reproduce_bug() -> str | None:
    with create_cluster() as cluster:
        node = cluster.nodes[0]
        wait_for_next_block(cluster)
        node.kill()
        cluster.ledger.kill()
        start_with_faketime(cluster, node, "+0" if IS_CONTROL else "+1h")
        require_value(cluster.wait_until_ready([node], 60), "member 0 is ready")
        is_connected = wait_until(lambda: get_member_status(node).get("connected_member_count") == 4, 30)
        require_value(is_connected, "every member connects")
        time.sleep(1)
        submit_saved_payment(node, "first", "member-1", 1)
        response = node.submit_payment("fuel", "member-1", 1, expires_at=format_time(time.time() + 10))
        require_value(response.status in (201, 202), f"fuel is accepted, got {response.body}")
        final_statuses = (*PAID_STATUSES, "expired")
        require_value(wait_until(lambda: node.get_payment_status("fuel") in final_statuses, 25), "fuel becomes final")
        if node.get_payment_status("fuel") == "expired":
            return f"fuel is funded and due for 10 s, but expires; its submission returned {response.body}"
        return None


run_reproduction(reproduce_bug)
