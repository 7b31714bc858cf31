# fixed:
# fixed: --declare-lost
"""A trio stops for as long as its third node is down, after a restart of the leader with an intact disk.

Node 1 is down and excluded. Node 2 has a new disk, votes, and is copying the history. The member is idle, and node 0
restarts. internals/replication.md promises that writes stop only "until it is back".

--declare-lost  Then declares node 1 lost, and checks that the member reports no rollback and keeps its queue.
--control       Saves one payment before the restart, so that the member is not idle.
"""

import sys
import time

from partial_history import fill_history, route_through_proxies, set_throttled, wait_until_voting_without_history
from support.cluster import Cluster, format_time, require_value
from support.prelude import IS_CONTROL, get_ledger_state, get_payment, list_events, retry_setup, run_reproduction
from support.steps import submit_saved_payment, wait_for_new_payment

PAYMENT_TIMEOUT_SECONDS = 45


def reproduce_bug():
    cluster = Cluster(member_count=4, options=["--replicas", "3"])
    leader, absent_node, new_node = cluster.members[0]
    proxies = route_through_proxies(cluster, leader, new_node)
    with cluster:
        require_value(cluster.find_leader(0) is leader, "node 0 leads")
        fill_history(leader, 30_000)
        absent_node.kill()
        time.sleep(2)
        response = leader.submit_payment("scheduled", "member-1", 1, process_after=format_time(time.time() + 3600))
        require_value(response.status == 202, f"the scheduled payment is queued, got {response.body}")
        time.sleep(2)

        height = get_ledger_state(cluster)["height"]
        set_throttled(proxies, True)
        new_node.replace_disk()
        new_node.start()
        wait_until_voting_without_history(new_node)
        if IS_CONTROL:
            submit_saved_payment(leader, "control", "member-1", 1)
        require_value(new_node.get_node_status().get("missing_history_bytes"), "node 2 is still copying the history")
        leader.kill()
        require_value(IS_CONTROL or get_ledger_state(cluster)["height"] == height, "no block arrives during the copy")
        set_throttled(proxies, False)
        leader.start()

        if "--declare-lost" in sys.argv:
            wait_for_new_payment([leader, new_node], "member-1", 10)
            nodes = cluster.declare_node_lost(absent_node)
            require_value(wait_for_new_payment(nodes, "member-1", 60), "the member pays as a pair within 60 s")
            waiting_on = get_payment(leader, "scheduled").get("waiting_on")
            if list_events(leader, "member.rolled_back") or waiting_on == "confirmation":
                return f"the member reports a rollback although no write was lost; its queue waits on {waiting_on}"
        elif not wait_for_new_payment([leader, new_node], "member-1", PAYMENT_TIMEOUT_SECONDS):
            reasons = [node.get_status().get("waiting_on") for node in (leader, new_node)]
            return f"no payment for {PAYMENT_TIMEOUT_SECONDS} s although nodes 0 and 2 run; they wait on {reasons}"


run_reproduction(lambda: retry_setup(reproduce_bug))
