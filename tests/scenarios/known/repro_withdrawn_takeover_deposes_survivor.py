# fixed: --hang
# fixed: --hang --lose-disk
"""The ledger executes a withdrawn takeover after its proposer has failed, and so deposes the only complete log.

The pair member 3 runs on one node, and the ledger is paused. The follower of the pair member 1 pauses for 2.5 s, so the leader
submits a takeover, and withdraws it. Both nodes are ready again, and pay together. Then the former leader fails, and the ledger resumes.

--lose-disk starts the failed node again with an empty disk, and expects no rollback. --control omits the follower's pause.
--hang pauses the former leader until the ledger has resumed, so that the connection with its swap stays open.
"""

import sys
import time

sys.dont_write_bytecode = True
from support.cluster import Cluster, format_time, require_value, run_reproduction, wait_until
from support.steps import wait_for_new_payment

TIMEOUT_SECONDS = 25


def wait_for_payment(node, timeout):
    return wait_for_new_payment([node], "member-0", timeout)


def get_height(cluster):
    return cluster.ledger.call_api("GET", "/v1/accounts").body["height"]


def report_bug(description):
    print(f"BUG: {description}")
    return description


def reproduce_fault():
    with Cluster(options=["--block-interval", "500ms"]) as cluster:
        cluster.members[3][1].kill()
        require_value(wait_for_payment(cluster.members[3][0], 30), "member 3 pays on one node")
        nodes, proposer = cluster.members[1], require_value(cluster.find_leader(1), "member 1 has a leader")
        survivor = nodes[1 - proposer.replica]
        cluster.ledger.pause()
        if "--control" not in sys.argv:
            survivor.pause()
            proposer.submit_payment("stalled", "member-0", 1, wait=1)
            require_value(wait_until(lambda: not proposer.get_node_status().get("leading"), 10), "a takeover begins")
            time.sleep(1)
            survivor.resume()
        require_value(wait_for_payment(proposer, 20), "the pair pays during the ledger outage")
        response = survivor.submit_payment("scheduled", "member-0", 1, process_after=format_time(time.time() + 9999))
        require_value(response.status == 202, "a payment is scheduled")
        require_value(wait_until(lambda: all(node.is_ready() for node in nodes), 10), "both nodes are ready")
        require_value(
            wait_until(lambda: all(node.get_node_status().get("single_node") is False for node in nodes), 10),
            "writes need both nodes",
        )
        if "--hang" in sys.argv:
            proposer.pause()
            cluster.ledger.resume()
            height = get_height(cluster)
            require_value(wait_until(lambda: get_height(cluster) > height + 1, 15), "the ledger makes blocks")
            proposer.kill()
        else:
            proposer.kill()
            cluster.ledger.resume()
        has_paid = wait_for_payment(survivor, 5 if "--lose-disk" in sys.argv else TIMEOUT_SECONDS)
        if "--lose-disk" not in sys.argv:
            cluster.members[3][1].start()
            if not has_paid and not wait_for_payment(survivor, 10):
                reason = survivor.get_status().get("waiting_on")
                return report_bug(
                    f"a ready node does not replace its sibling, although every other process runs: {reason!r}"
                )
            return None
        proposer.replace_disk()
        proposer.start()
        require_value(cluster.wait_until_ready(nodes, 40), "both nodes start")
        events = require_value(wait_until(survivor.read_feed, 10), "the feed is readable")
        if any(event["type"] == "member.rolled_back" for event in events):
            reason = survivor.call_api("GET", "/v1/payments/scheduled").body.get("waiting_on")
            return report_bug(
                f"one of two ready nodes lost its disk, and the member reports a rollback; its payment waits on {reason!r}"
            )


run_reproduction(reproduce_fault)
