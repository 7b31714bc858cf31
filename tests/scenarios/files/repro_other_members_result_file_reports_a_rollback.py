"""A result file of another member or network makes a run report a rollback that never happened.

Members 0 and 2 each export payments.csv to one directory, and number their payments alike. Member 2's run
must be accepted, or be refused for its real cause. --control gives the second file another name.
"""

import datetime

from payment_run_support import IS_CONTROL, run_check


def list_failures(devnet):
    future_date = datetime.date.today() + datetime.timedelta(days=20)
    for member in (0, 2):
        path = devnet.root_directory / (f"payments-{member}.csv" if IS_CONTROL else "payments.csv")
        path.write_text(
            f"id,payee,amount,invoice,payment_date\nPAY-0001,member-1,5{member}.00,A-7{member},{future_date}\n"
        )
        result = devnet.run_command("pay", "--file", path, "--yes", member=member, is_success_required=member == 0)
        assert result.returncode == 0 or not IS_CONTROL, result.stderr
        if result.returncode and "was rolled back" in result.stderr:
            yield f"member-{member}: {result.stderr.splitlines()[-1]}"


run_check(list_failures)
