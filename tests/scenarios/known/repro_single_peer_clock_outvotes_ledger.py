# fixed:
# fixed: --short-window
"""In a network of two or three members, one member's fast clock outvotes both the payer's clock and the ledger's.

Member 1 is two days ahead, member 2 (if any) is down, and member 0 restarts. The ledger runs throughout.
A new payment must get the correct `accepted_at`. `--short-window` checks instead that a queued one is paid in time.
Needs faketime. `--members N` sets the member count. `--control` gives member 1 the correct clock.
"""

import datetime

from support.prelude import *


def reproduce_bug():
    with create_cluster(member_count=int(get_argument("--members", 3)), block_interval="10s") as cluster:
        node, fast_node = cluster.nodes[:2]
        fast_node.kill()
        start_with_faketime(cluster, fast_node, "+0" if IS_CONTROL else "+2d")
        require_value(cluster.wait_until_ready(cluster.nodes, 60), "every member is ready")
        wait_for_next_block(cluster)
        times = {"process_after": format_time(time.time() + 8), "expires_at": format_time(time.time() + 20)}
        require_value(node.submit_payment("bid", "member-1", 1, **times).status == 202, "bid is accepted")
        for server in (node, *cluster.nodes[2:]):
            server.kill()
        start_member(cluster, 0)
        if "--short-window" in sys.argv:
            final_statuses = (*PAID_STATUSES, "expired")
            require_value(wait_until(lambda: node.get_payment_status("bid") in final_statuses, 40), "bid becomes final")
            return "bid, funded and due for 12 s, is expired" if node.get_payment_status("bid") == "expired" else None
        time.sleep(1)
        response = node.submit_payment("fuel", "member-1", 1)
        require_value(response.status in (201, 202), "fuel is accepted")
        error_seconds = datetime.datetime.fromisoformat(response.body["accepted_at"]).timestamp() - time.time()
        if error_seconds > 60:
            return f"accepted_at of fuel is {error_seconds:.0f} s ahead"


run_reproduction(reproduce_bug)
