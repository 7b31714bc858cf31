"""A release whose body names a smaller amount, or a wrong atomic_total_minor, pays the whole hold.

Every other call rejects a field that it does not know. --control sends the field in the query.
"""

import urllib.error

from payment_run_support import IS_CONTROL, create_id, run_check


def list_failures(devnet):
    for field in ("amount_minor", "atomic_total_minor"):
        hold = {"id": create_id(), "payee": "member-1", "amount_minor": "500000", "hold": True}
        assert devnet.call_api("/v1/payments", hold)["waiting_on"] == "release"
        path = f"/v1/payments/{hold['id']}/release"
        try:
            devnet.call_api(*((f"{path}?{field}=100", {}) if IS_CONTROL else (path, {field: "100"})))
        except urllib.error.HTTPError as error:
            assert error.code in (400, 409), error
            continue
        payment = devnet.call_api("/v1/payments?wait=20s", hold)
        yield f"a release with {field} 100 got 200, and {payment['amount_minor']} is {payment['status']}"


run_check(list_failures)
