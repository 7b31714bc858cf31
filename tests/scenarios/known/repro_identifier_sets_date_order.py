"""A cell such as `PO 12/28/26` makes its column month-first, so a day-first date in that column is paid early.

The second row is scheduled between the two readings of its date. `--control` uses the prefix `ABC`.
"""

from support.payment_files import *


def reproduce_bug():
    year, cases = time.gmtime().tm_year + 2, {}
    for name, prefix in [("Notes", "PO"), ("Date", "PO"), ("Notes", "WO"), ("Notes", "Sub")]:
        rows = f"@a,member-1,1.00,{select_input(prefix, 'ABC')} 12/28/20,\n"
        rows += f"@b,member-1,2.00,01/03/{year},{year}-02-01T00:00Z\n"
        cases[f"{name} {prefix}"] = (f"id,payee,amount,{name},process_after\n{rows}", [0])
    return check_cases(cases)


run_reproduction(reproduce_bug)
