# open:
"""A day's or period's export lists the deposits of all of its statements before the first payment.

Each entry's balance must equal that in its own statement. --control makes the top-up before the first statement.
"""

import csv
import datetime
import io

from payment_run_support import IS_CONTROL, create_id, run_check


def export_entries(devnet, *arguments):
    text = devnet.run_command("statement", *arguments).stdout.lstrip("\ufeff")
    return [row for row in csv.DictReader(io.StringIO(text)) if row["type"] not in ("opening", "closing")]


def list_failures(devnet):
    if IS_CONTROL:
        devnet.top_up("50000.00")
    devnet.run_command("pay", "--payee", "member-1", "--amount", "999000.00", "--id", create_id())
    devnet.settle_payments()
    if not IS_CONTROL:
        devnet.top_up("50000.00")
    devnet.run_command("pay", "--payee", "member-1", "--amount", "200.00", "--id", create_id())
    last = devnet.settle_payments()
    balances = {
        (row["statement"], row["type"], row["id"]): row["balance"]
        for number in range(1, last["number"] + 1)
        for row in export_entries(devnet, number)
    }
    day = datetime.date.fromisoformat(last["settled_at"][:10])
    for arguments in (["--day", day], ["--from", day - datetime.timedelta(days=30), "--to", day]):
        for row in export_entries(devnet, *arguments):
            expected = balances[row["statement"], row["type"], row["id"]]
            if row["balance"] != expected:
                yield (
                    f"{arguments[0]}: the {row['type']} of {row['amount']} has the balance {row['balance']}, "
                    f"but {expected} in statement {row['statement']}"
                )


run_check(list_failures)
