# fixed:
"""A run must not pay a row that its preview has left out because of an error, even if the cause ends before the answer.

Such a row is neither in the total nor checked for duplicates. A payee that is admitted during the run is one such
cause. Here a proxy reports an error in the check of a valid row.
"""

from editing_proxy import start_proxy
from payment_run_support import create_id, run_check

PROBLEM = {"title": "Conflict", "status": 409, "code": "payee_closed", "detail": "closed", "retryable": False}


def reject_first_row(path, request_body, result):
    if path == "/v1/payment-checks" and b'"rejected-' in request_body:
        result["data"][0] = {"error": PROBLEM}


def list_failures(devnet):
    for options, expected_minor in [([], 100), (["--atomic"], 0)]:
        payment_id, url = "rejected-" + create_id(), start_proxy(devnet, reject_first_row)
        text = f"id,payee,amount,invoice\n{payment_id},member-1,50.00,{create_id()}\n"
        result = devnet.pay_file(f"{text}{create_id()},member-2,1.00,{create_id()}\n", *options, KUPARI_URL=url)
        assert "line 2 will not be paid" in result.stderr, result.stderr
        if (result.paid_minor, result.returncode) != (expected_minor, 1):
            yield f"the run with {options} paid {result.paid_minor}, and exited with {result.returncode}"


run_check(list_failures)
