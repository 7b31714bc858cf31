# open:
"""A payment_date with a two-digit year that is over 400 days ahead selects the wrong format for its whole column.

Each row must be refused, or be scheduled for its own date. The command's clock is fixed at 10 January of the
current year, so that the file is the same in every month. --control writes four-digit years in ISO 8601.
"""

import datetime

from payment_run_support import IS_CONTROL, build_clock_variables, create_id, run_check


def check_schedule(devnet, name, dates, format_date, today):
    rows = [(create_id(), date, date.isoformat() if IS_CONTROL else format_date(date)) for date in dates]
    text = "id,payee,amount,invoice,payment date\n"
    text += "".join(f"{row_id},member-1,100.00,{row_id},{cell}\n" for row_id, _, cell in rows)
    result = devnet.pay_file(text, **build_clock_variables(f"{today} 09:00:00"))
    assert result.returncode == 0 or not IS_CONTROL, result.stderr
    for row_id, date, cell in rows:
        payment = devnet.find_payment(row_id)
        if payment and payment.get("process_after", "")[:10] != date.isoformat():
            yield (
                f"{name}: {cell} means {date}, but the payment is {payment['status']} with "
                f"process_after {payment.get('process_after')} (exit status {result.returncode})"
            )


def list_failures(devnet):
    year = datetime.date.today().year
    today = datetime.date(year, 1, 10)
    monthly_dates = [datetime.date(year + month // 12, month % 12 + 1, 1) for month in range(1, 15)]
    yield from check_schedule(
        devnet, "14 monthly instalments", monthly_dates, lambda date: f"{date.month}/{date.day}/{date:%y}", today
    )
    retention_date = datetime.date(year + 1, 3, (year - 1) % 100)
    yield from check_schedule(devnet, "one retention", [retention_date], lambda date: f"{date:%d.%m.%y}", today)


run_check(list_failures)
