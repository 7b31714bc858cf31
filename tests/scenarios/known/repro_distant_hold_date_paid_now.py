"""A row is paid at once if its future date has a letter and is more than 10 years ahead, as `31-DEC-2099` is.

`--control` uses a year that is 2 years ahead.
"""

from support.payment_files import *


def reproduce_bug():
    year = select_input(2099, time.gmtime().tm_year + 2)
    dates = [f"31-DEC-{year}", f"{year}-12-31T00:00:00", f"12/31/{year} 12:00:00 AM"]
    return check_cases({date: (f"id,payee,amount,Hold until\n@a,member-1,1.00,{date}\n", [0]) for date in dates})


run_reproduction(reproduce_bug)
