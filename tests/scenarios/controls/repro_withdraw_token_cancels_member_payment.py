# open:
"""A token with only the `withdraw` permission cancels a queued payment to a member.

With --control, the token has only the `read` permission.
"""

from access_steps import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.members[0][0]
        token = create_token(node, "sweeper", ["read"] if IS_CONTROL else ["withdraw"])
        payment = build_payment("rent", "member-1", 5000, process_after=format_time(time.time() + 3600))
        require_value(call_api(node, node.token, "POST", "/v1/payments", payment).status == 202, "rent is queued")
        response = call_api(node, token, "POST", "/v1/payments/rent/cancel")
        print("cancellation:", response)
        if get_payment(node, "rent")["status"] != "queued":
            return "a token without the pay or approve permission has cancelled a payment to a member"


run_reproduction(reproduce_bug)
