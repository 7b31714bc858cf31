# open:
"""A token without the `read` permission gets the available balance, and the amount of any received payment.

The balance follows from `shortfall_minor`, and the amount is in the `detail` of `refund_exceeded`.
With --control, the payment is funded and the refund is within the original's amount.
"""

from access_steps import *

RECEIVED_AMOUNT = 54321


def reproduce_bug():
    with create_cluster() as cluster:
        node, violations = cluster.members[0][0], []
        sequence = submit_saved_payment(cluster.members[1][0], "income", "member-0", RECEIVED_AMOUNT)["sequence"]
        receipt_path = f"/v1/receipts/member-1/{sequence}"
        require_value(wait_until(lambda: node.call_api("GET", receipt_path).status == 200, 10), "the payment arrives")
        token = create_token(node, "kiosk", ["pay"], approval_above_minor="0")
        for path in ("/v1/balance", receipt_path):
            require_value(call_api(node, token, "GET", path).status == 403, f"the token may not read {path}")
        amount = 1 if IS_CONTROL else 10**15

        response = call_api(node, token, "POST", "/v1/payments", build_payment("payment", "member-1", amount))
        print(response)
        require_value(response.status == 202, "the payment is queued")
        if amount - int(response.body.get("shortfall_minor", 0)) == DEPOSIT + RECEIVED_AMOUNT:
            violations.append(f"the available balance, {DEPOSIT + RECEIVED_AMOUNT}")

        refund = build_payment("refund", "member-1", amount, refund_of={"payer": "member-1", "sequence": sequence})
        response = call_api(node, token, "POST", "/v1/payments", refund)
        print(response)
        if str(RECEIVED_AMOUNT) in response.body.get("detail", ""):
            violations.append(f"the amount of a received payment, {RECEIVED_AMOUNT}")
        if violations:
            return f"a token without the read permission has learned {', and '.join(violations)}"


run_reproduction(reproduce_bug)
