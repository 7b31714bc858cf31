# open:
"""A revoked token's hold waits on `approval`, but still reserves its funds until the expiry that the token chose.

With --control, the hold waits on `approval` because of its amount.
"""

from access_steps import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.members[0][0]
        token = create_token(node, "leaked", ["pay"], **({"approval_above_minor": "0"} if IS_CONTROL else {}))
        hold = build_payment("hold", "member-1", DEPOSIT, hold=True, expires_at="2999-01-01T00:00:00Z")
        require_value(call_api(node, token, "POST", "/v1/payments", hold).status == 202, "the hold is queued")
        require_value(call_api(node, node.token, "DELETE", "/v1/tokens/leaked").status == 204, "the token is revoked")
        require_value(get_payment(node, "hold")["waiting_on"] == "approval", "the hold waits on approval")
        response = call_api(node, node.token, "POST", "/v1/payments?wait=5s", build_payment("wages", "member-2", 1))
        held = int(call_api(node, node.token, "GET", "/v1/balance").body["held_minor"])
        if held:
            return f"a payment that waits on approval reserves {held}, and a new one waits on {response.body['waiting_on']}"


run_reproduction(reproduce_bug)
