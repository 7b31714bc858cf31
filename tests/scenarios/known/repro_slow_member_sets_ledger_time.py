# fixed:
"""One slow clock still pays an expired payment if its member is the first to reach a restarted ledger.

As repro_slow_clock_pays_expired_payment.py, but the other members' route to the ledger stays down.
Needs faketime. `--control` restarts member 0 with the correct clock.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster(block_interval="2s") as cluster:
        node = cluster.nodes[0]
        proxy = create_ledger_proxy(cluster, cluster.nodes[1:])
        for member in (1, 2, 3):
            kill_member(cluster, member)
            start_member(cluster, member)
        expiry_time = time.time() + 25
        response = node.submit_payment("bid", "member-1", DEPOSIT + 1, expires_at=format_time(expiry_time))
        require_value(response.status == 202, "bid is accepted")
        node.kill()
        cluster.ledger.kill()
        proxy.mode = "close"
        time.sleep(expiry_time + 5 - time.time())
        submit_saved_payment(cluster.nodes[2], "funds", "member-0", 1)
        start_with_faketime(cluster, node, "+0" if IS_CONTROL else "-1h")
        require_value(cluster.wait_until_ready([node], 60), "member 0 is ready")
        time.sleep(2)
        require_value(node.get_payment_status("bid") in ("queued", "expired"), "bid is unpaid during the outage")
        cluster.ledger.start()
        final_statuses = (*PAID_STATUSES, "expired")
        require_value(wait_until(lambda: node.get_payment_status("bid") in final_statuses, 40), "bid becomes final")
        if node.get_payment_status("bid") in PAID_STATUSES:
            delay = time.time() - expiry_time
            require_value(wait_until(lambda: "bid" in list_received_ids(cluster.nodes[1]), 10), "the payee has bid")
            return f"bid is paid {delay:.0f} s after its expires_at: {get_payment(node, 'bid')}"


run_reproduction(reproduce_bug)
