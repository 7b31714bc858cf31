# fixed:
# fixed: --revoke
"""Without a quorum, a cancellation takes effect and gets 503 (docs/api.md). It has no effect if its token has an expiry.

A clerk's token expires in a year. The clerk schedules a payment. The firm loses the ledger and the other members, and the leader of the
clerk's trio fails. The clerk cancels the payment, and gets 503. The others return.
With --control, the token has no expiry.
With --revoke, an administrator's token with the expiry revokes the clerk's instead.
"""

import sys

from access_steps import *

IS_REVOCATION = "--revoke" in sys.argv


def reproduce_bug():
    with create_cluster(replica_count=3) as cluster:
        leader = require_value(wait_until(lambda: cluster.find_leader(0), 10), "member-0 has a leader")
        node = next(it for it in cluster.members[0] if it is not leader)
        other_nodes = [cluster.ledger, *cluster.nodes[3:], leader]
        rules = {} if IS_CONTROL else {"expires_at": format_time(time.time() + 365 * 86400)}
        token = create_token(node, "clerk", ["read", "pay"], **rules)
        admin_token = create_token(node, "operator", ["admin"], **rules)
        payment = build_payment("invoice-1", "member-1", 77, process_after=format_time(time.time() + 10))
        require_value(call_api(node, token, "POST", "/v1/payments?wait=0s", payment).status == 202, "it is queued")
        for server in other_nodes:
            server.kill()
        require_value(call_api(node, node.token, "GET", "/v1/balance").status == 200, "the new leader serves calls")
        if not IS_CONTROL:
            # For a moment, the node's copy of the tokens is still that of the previous leader.
            is_uncertain = lambda: "clocks" in send_request(node, token, "GET", "/v1/balance").body.get("detail", "")
            require_value(wait_until(is_uncertain, 30), "the node knows that the token's expiry is uncertain")
        request = (token, "POST", "/v1/payments/invoice-1/cancel")
        if IS_REVOCATION:
            request = (admin_token, "DELETE", "/v1/tokens/clerk")
        response = call_api(node, *request, retry_timeout=8)
        print(response)
        require_value(response.status == 503, f"the call gets 503, got {response}")
        for server in other_nodes:
            server.start()
        require_value(cluster.wait_until_ready(cluster.nodes, 30), "every node is ready")
        is_paid = wait_until_paid(node, "invoice-1", 12)
        print(get_payment(node, "invoice-1"))
        return f"invoice-1 is paid after {request[1]} {request[2]} got 503" if is_paid else None


run_reproduction(reproduce_bug)
