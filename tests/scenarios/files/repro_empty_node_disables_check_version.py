# fixed:
"""A run must send `check_version` in format version 9, even if a proxy passes its call for the status to an empty node.

Such a node is not in sync, and reports format version 8. Here a proxy gives the first three calls that answer.
"""

from editing_proxy import start_proxy
from payment_run_support import create_id, run_check


def list_failures(devnet):
    paths = []

    def edit_response(path, _request_body, result):
        paths.append(path)
        if path == "/v1/status" and paths.count(path) <= 3:
            result["node"]["format_version"] = 8
            for check in result["checks"][1:]:
                check |= {"passed": False, "waiting_on": "a copy of the history"}

    text = f"id,payee,amount,invoice\n{create_id()},member-1,1.00,4711\n"
    devnet.pay_valid_file(text, KUPARI_URL=start_proxy(devnet, edit_response))
    submission_path = next(path for path in paths if path.startswith("/v1/payments/bulk"))
    if "check_version" not in submission_path:
        yield f"the run submitted to {submission_path}"


run_check(list_failures)
