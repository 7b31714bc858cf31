"""A submission with a `check_version` pays an invoice that a submission without one has paid since that check.

Other payments to the same payee must not outdate the check, and neither may the repeat of an accepted request.
"""

import urllib.error

from payment_run_support import create_id, run_check


def build_row(invoice, amount):
    return {"id": create_id(), "payee": "member-1", "amount_minor": str(amount), "invoice": invoice}


def list_failures(devnet):
    def submit_checked(route, row, version):
        """Returns whether the check was outdated."""
        try:
            devnet.call_api(f"{route}?check_version={version}", [row] if route.endswith("bulk") else row)
        except urllib.error.HTTPError as error:
            assert error.code == 409, error
            return True
        return False

    for index, route in enumerate(["/v1/payments", "/v1/payments/bulk"]):
        repeated, other = build_row(f"A-{index}1", 100), build_row(f"A-{index}2", 100)
        version = devnet.call_api("/v1/payment-checks", [repeated, other])["check_version"]
        devnet.call_api("/v1/payments", build_row(f"a {index}1", 500))
        if not submit_checked(route, repeated, version):
            yield f"{route} paid an invoice that was paid after its check"
        elif submit_checked(route, other, version):
            yield f"an unrelated payment outdated the check for {route}"
        devnet.call_api("/v1/payments", build_row(other["invoice"], 500))
        if devnet.find_payment(other["id"]) and submit_checked(route, other, version):
            yield f"the repeat of an accepted request to {route} got check_outdated"


run_check(list_failures)
