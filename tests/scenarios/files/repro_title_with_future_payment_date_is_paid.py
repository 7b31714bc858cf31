# open:
"""The title `Payment date: 01/02/YYYY` does not stop a run on 4 January, even with date_format = "DD/MM/YYYY".

The file must stop, or at least must not be paid at once. --control runs the same file on 12 January.
"""

import datetime

from payment_run_support import IS_CONTROL, build_clock_variables, create_id, run_check


def list_failures(devnet):
    year = datetime.date.today().year
    today = datetime.date(year, 1, 12 if IS_CONTROL else 4)
    title = f"Payment date: 01/02/{year}"
    for profile in (None, 'date_format = "DD/MM/YYYY"\n'):
        text = f"{title}\nid,payee,amount,invoice\n{create_id()},member-1,900.00,{create_id()}\n"
        result = devnet.pay_file(text, profile=profile, **build_clock_variables(f"{today} 09:00:00"))
        assert result.paid_minor or "title" in result.stderr, result.stderr
        if result.paid_minor:
            yield f"on {today}, the file with {title!r} was paid at once (profile: {profile!r})"


run_check(list_failures)
