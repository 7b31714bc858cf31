# fixed:
# fixed: --approver
"""A repeat of an atomic run with its rows in another order reports every row as rejected and failed, although all are paid.

The rows must be reported as saved, or the command must stop without replacing the earlier results.
--approver repeats the unchanged file with a token that lacks `pay` instead. --control repeats the rows in their first order.
"""

import csv
import sys

from payment_run_support import IS_CONTROL, create_id, run_check

HEADER = "id,payee,amount,invoice\n"


def list_failures(devnet):
    rows = [f"{create_id()},member-{index},{index}00.00,A-10{index}\n" for index in (3, 1, 2)]
    path = devnet.write_file(HEADER + "".join(rows), "csv")
    devnet.run_command("pay", "--file", path, "--yes", "--atomic")
    variables = {}
    if "--approver" in sys.argv and not IS_CONTROL:
        token = devnet.run_command("tokens", "create", "--name", "treasurer", "--permissions", "read,approve")
        variables["KUPARI_TOKEN"] = token.stdout.strip()
    elif not IS_CONTROL:
        path.write_text(HEADER + "".join(rows[::-1]))
    result = devnet.run_command("pay", "--file", path, "--yes", "--atomic", is_success_required=False, **variables)
    print(result.stdout.strip())
    with open(path.with_suffix(".result.csv"), encoding="utf-8-sig") as result_file:
        for row in csv.DictReader(result_file):
            status = devnet.find_payment(row["id"])["status"]
            assert status in ("saved", "settled"), status
            if row["status"] not in ("saved", "settled"):
                yield f"{row['id']} is {status}, but the result file has {row['status']}: {row['detail']}"


run_check(list_failures)
