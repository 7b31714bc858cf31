"""An atomic request with one row of a paid request and one of a cancelled request gets 200, with one row saved and one cancelled.

It must get 409. --control gives the two earlier requests different totals.
"""

import urllib.error

from payment_run_support import IS_CONTROL, run_check

PATH = "/v1/payments/bulk?atomic=true&wait=20s"


def create_row(payment_id, payee, amount):
    return {"id": payment_id, "payee": payee, "amount_minor": str(amount)}


def list_failures(devnet):
    january = [create_row("jan-1", "member-1", 1000), create_row("jan-2", "member-2", 2000)]
    february = [create_row("feb-1", "member-1", 1000 + IS_CONTROL), create_row("feb-2", "member-2", 2000)]
    assert devnet.call_api("/v1/payments/feb-1/cancel", {}) is None
    for rows, expected in ((january, ("saved", "settled")), (february, ("cancelled",))):
        assert all(row["status"] in expected for row in devnet.call_api(PATH, {"payments": rows})["data"])
    try:
        results = devnet.call_api(PATH, {"payments": [january[0], february[1]]})["data"]
    except urllib.error.HTTPError as error:
        assert error.code == 409, error
        return
    yield f"the rows of one atomic request have the statuses {[row['status'] for row in results]}"


run_check(list_failures)
