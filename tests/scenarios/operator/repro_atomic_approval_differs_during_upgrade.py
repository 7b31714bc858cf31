"""In a pair with one node of 8f61887e, each node must answer the approval of an atomic request as its own release does.

A new follower refuses a part of the request although the leader is old. An old follower approves through one id,
which is all that it can send, although the leader is new.
"""

import copy
import os

from common import *


def call_until_answered(node, method, path, body=None):
    def call_api():
        response = node.call_api(method, path, body, 20)
        return response if response.status not in (0, 429, 503) else None

    return require_value(wait_until(call_api, 60), f"{path} gets an answer")


def reproduce_bug():
    with create_cluster(os.environ["KUPARI_MAIN_BINARY"], replica_count=2) as cluster:
        old_node, new_node = cluster.members[0]
        rules = {"name": "clerk", "permissions": ["pay"], "approval_above_minor": "1"}
        clerk = copy.copy(old_node)
        clerk.token = call_until_answered(old_node, "POST", "/v1/tokens", rules).body["token"]
        rows = [{"id": payment_id, "payee": "member-1", "amount_minor": "500"} for payment_id in "ab"]
        response = call_until_answered(clerk, "POST", "/v1/payments/bulk?atomic=true", {"payments": rows})
        require_value(response.status == 200, "the atomic request is queued")

        def restart_as_follower(follower, leader, binary):
            stop_server(follower)
            require_value(wait_until(lambda: cluster.find_leader(0) is leader, 60), f"{leader.name} leads")
            submit_saved_payments(leader, [f"without-{follower.name}"], "member-2")
            follower.binary = binary
            follower.start()
            require_value(cluster.wait_until_ready([leader, follower], 60), "both nodes are ready")

        restart_as_follower(new_node, old_node, os.environ["KUPARI_BINARY"])
        response = call_until_answered(new_node, "POST", "/v1/approvals", {"ids": ["a"]})
        if response.body.get("code") != "atomic_mismatch":
            return f"a new follower answers the approval of one row with {response.status} {response.body}"
        restart_as_follower(old_node, new_node, old_node.binary)
        response = call_until_answered(old_node, "POST", "/v1/payments/a/approve")
        if response.status != 200:
            return f"an old follower answers an approval with {response.status} {response.body}"


run_reproduction(reproduce_bug)
