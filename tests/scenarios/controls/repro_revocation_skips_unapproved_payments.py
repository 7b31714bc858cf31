"""The queued payments that a revoked token has submitted or released have `suspended: true` (docs/access.md).

A clerk's hold waits for an approval. A stolen token releases it, submits a payment above its own approval threshold,
and is revoked. With --control, both amounts are below the threshold, and the payments are scheduled instead.
"""

from access_steps import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.members[0][0]
        clerk_token, stolen_token = [
            create_token(node, name, ["read", "pay"], approval_above_minor="100") for name in ("clerk", "stolen")
        ]
        amount = 50 if IS_CONTROL else 5000
        fields = {"process_after": format_time(time.time() + 3600)} if IS_CONTROL else {}
        for token, payment in [
            (clerk_token, build_payment("released", "member-1", amount, hold=True, **fields)),
            (stolen_token, build_payment("submitted", "member-1", amount, **fields)),
        ]:
            response = call_api(node, token, "POST", "/v1/payments?wait=0s", payment)
            require_value(response.status == 202, f"the payment is queued, got {response}")
        response = call_api(node, stolen_token, "POST", "/v1/payments/released/release")
        require_value(response.status == 200, f"the hold is released, got {response}")
        require_value(call_api(node, node.token, "DELETE", "/v1/tokens/stolen").status == 204, "the token is revoked")
        unmarked_ids = [it for it in ("released", "submitted") if not get_payment(node, it).get("suspended")]
        if unmarked_ids:
            call_api(node, node.token, "POST", "/v1/payments/released/approve")
            is_paid = wait_until_paid(node, "released")
            return f"{unmarked_ids} lack `suspended`; the hold's first approval pays it: {is_paid}"


run_reproduction(reproduce_bug)
