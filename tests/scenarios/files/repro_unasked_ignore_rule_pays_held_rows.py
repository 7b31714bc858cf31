# open:
"""A terminal run saves `ignore` for an unknown column that is empty, without a question.

A later file with `On hold` or a future date in that column is then paid under --yes. A question about the
column gets no answer, so no decision is ever made. --control leaves the terminal run out.
"""

import datetime

from payment_run_support import IS_CONTROL, create_id, run_check


def list_failures(devnet):
    future_date = datetime.date.today() + datetime.timedelta(days=50)
    for column, value in [("Action", "On hold"), ("Scheduled for", future_date)]:
        header = f"id,payee,amount,invoice,{column}\n"
        if not IS_CONTROL:
            output = devnet.pay_on_terminal(
                f"{header}{create_id()},member-1,500.00,{create_id()},\n",
                lambda output: "y" if "Pay?" in output.splitlines()[-1] else "",
            )
            assert column in output or "1 saved" in output, output
        result = devnet.pay_file(f"{header}{create_id()},member-1,600.00,{create_id()},{value}\n")
        if result.paid_minor:
            yield f"the row with {value} in the column {column!r} was paid at once, with exit status {result.returncode}"


run_check(list_failures)
