"""A file without a date is refused, because a code such as `PRO 4521` is parsed as a month's abbreviation and a year.

`--control` uses the prefix `ABC`.
"""

from support.payment_files import *


def reproduce_bug():
    cases = {}
    for name, prefix, suffix in [("Tracking", "PRO", "4521"), ("Goods", "LED", " 4000"), ("Truck", "KOL", " 4471")]:
        value = select_input(prefix, "ABC") + suffix
        cases[value] = (f"id,payee,amount,{name}\n@a,member-1,1.00,{value}\n", [100])
    return check_cases(cases)


run_reproduction(reproduce_bug)
