# open:
"""`POST /v1/payment-checks` calls rows valid that a submission rejects: refunds, and payments to a closed account.

With --control, the rows are a refund within the original's amount and a payment to an open account.
"""

from access_steps import *
from support.prelude import close_account


def reproduce_bug():
    with create_cluster(member_count=5) as cluster:
        node = cluster.members[0][0]
        sequence = submit_saved_payment(cluster.members[1][0], "original", "member-0", 100)["sequence"]
        path = f"/v1/receipts/member-1/{sequence}"
        require_value(wait_until(lambda: node.call_api("GET", path).status == 200, 10), "the original arrives")

        def build_refund(payment_id, amount, refunded_sequence):
            refund_of = {"payer": "member-1", "sequence": refunded_sequence}
            return build_payment(payment_id, "member-1", amount, refund_of=refund_of)

        rows = [build_refund("refund", 100, sequence), build_payment("fee", "member-4", 7)]
        if not IS_CONTROL:
            rows = [build_refund("excess", 101, sequence), build_refund("unknown", 1, sequence + 1000), rows[1]]
            close_account(cluster, 4)
            is_closed = wait_until(lambda: node.call_api("GET", "/v1/members").body["data"][4]["closed"], 30)
            require_value(is_closed, "member-0 sees the account of member-4 as closed")
            time.sleep(1)
        checks = call_api(node, node.token, "POST", "/v1/payment-checks", {"payments": rows})
        results = call_api(node, node.token, "POST", "/v1/payments/bulk", {"payments": rows})
        require_value(checks.status == results.status == 200, f"both calls get 200, got {checks} and {results}")
        differences = []
        for row, check, result in zip(rows, checks.body["data"], results.body["data"]):
            check_code, result_code = (item.get("error", {}).get("code") for item in (check, result))
            print(f"{row['id']}: the check has the error {check_code}, and the submission {result_code}")
            if check_code != result_code:
                differences.append(result_code)
        if differences:
            return f"the check has no error for rows that the submission rejects with {differences}"


run_reproduction(reproduce_bug)
