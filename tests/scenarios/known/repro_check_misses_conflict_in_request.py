"""`/v1/payment-checks` calls a row valid and new, and the bulk submission of the same body rejects it.

Two rows have one id and different amounts. `--control` gives them different ids.
"""

from support.client_calls import *


def reproduce_bug():
    with create_cluster() as cluster:
        rows = [
            {"id": payment_id, "payee": "member-1", "amount_minor": amount}
            for payment_id, amount in (("a", "100"), ("b" if IS_CONTROL else "a", "200"))
        ]
        checks, results = (
            cluster.members[0][0].call_api("POST", path, rows, 10).body["data"]
            for path in ("/v1/payment-checks", "/v1/payments/bulk")
        )
        if "error" in results[1] and "error" not in checks[1]:
            return f"the check is {checks[1]}, but the submission gets {results[1]['error']['code']}"


run_reproduction(reproduce_bug)
