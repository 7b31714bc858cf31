# fixed:
# fixed: --incoming
"""A funded payment expires during another's funds check, because the funds stay reserved for a cancelled payment.

docs/queue.md exempts a payment that expires within 3 s from that wait. The ledger is paused, so the check takes 5 s.
`--incoming` does not cancel, but receives enough for both payments. `--control` omits the cancelled payment.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster:
        node, other_node = cluster.nodes[0], cluster.nodes[2]
        submit_saved_payment(other_node, "warm-up", "member-3", 1)
        cluster.ledger.pause()
        node.submit_payment("unfunded", "member-1", 100 * DEPOSIT, on_insufficient_funds="refuse")
        if not IS_CONTROL:
            require_value(node.submit_payment("rent", "member-1", DEPOSIT).status == 202, "rent is queued")
            # No response shows when a scan has blocked the payment.
            time.sleep(0.5)
            if "--incoming" not in sys.argv:
                require_value(cancel_payment(node, "rent").status == 200, "rent is cancelled")
        expiry_time = time.time() + 2.9
        node.submit_payment("fee", "member-2", 1, expires_at=format_time(expiry_time))
        if "--incoming" in sys.argv:
            submit_saved_payment(other_node, "incoming", "member-0", 100)
            require_value(wait_until(lambda: get_saved_balance(node) > DEPOSIT, 1), "the funds arrive")
            require_value(time.time() < expiry_time - 1.5, "the funds arrive 1.5 s before the expiry")
        require_value(wait_until(lambda: node.get_payment_status("fee") not in ("queued", "pending"), 20), "fee ends")
        if (status := node.get_payment_status("fee")) not in PAID_STATUSES:
            balance = node.call_api("GET", "/v1/balance").body
            return f"a payment of 1 is {status}, with available_minor {balance['available_minor']}"
        require_value(node.get_payment_status("unfunded") == "queued", "fee was paid during the funds check")


run_reproduction(lambda: retry_setup(reproduce_bug))
