"""After a ledger outage, one slow clock makes a member pay a payment whose `expires_at` has passed.

The ledger and member 0 are down while an unfunded payment expires. Its funds arrive 10 s later.
Member 0 restarts with a clock that is one hour behind, and then the ledger returns.
Needs faketime. `--control` restarts it with the correct clock, and `--no-outage` keeps the ledger running.
"""

from support.prelude import *

BLOCK_INTERVAL_SECONDS = 5


def reproduce_bug():
    with create_cluster(block_interval=f"{BLOCK_INTERVAL_SECONDS}s") as cluster:
        node, expiry_time = cluster.nodes[0], time.time() + 2 * BLOCK_INTERVAL_SECONDS
        response = node.submit_payment("bid", "member-1", DEPOSIT + 1, expires_at=format_time(expiry_time))
        require_value(response.status == 202, "bid is accepted")
        node.kill()
        require_value(time.time() < expiry_time - 2, "member 0 stops before expires_at")
        if "--no-outage" not in sys.argv:
            cluster.ledger.kill()
        time.sleep(expiry_time + 10 - time.time())
        submit_saved_payment(cluster.nodes[2], "funds", "member-0", 1)
        start_with_faketime(cluster, node, "+0" if IS_CONTROL else "-1h")
        require_value(cluster.wait_until_ready([node], 60), "member 0 is ready")
        time.sleep(2)
        print_log("before the ledger returns, bid is", node.get_payment_status("bid"))
        cluster.ledger.start()
        final_statuses = (*PAID_STATUSES, "expired")
        require_value(wait_until(lambda: node.get_payment_status("bid") in final_statuses, 60), "bid becomes final")
        if node.get_payment_status("bid") in PAID_STATUSES:
            delay = time.time() - expiry_time
            require_value(wait_until(lambda: "bid" in list_received_ids(cluster.nodes[1]), 10), "the payee has bid")
            return f"bid is paid {delay:.0f} s after its expires_at: {get_payment(node, 'bid')}"


run_reproduction(reproduce_bug)
