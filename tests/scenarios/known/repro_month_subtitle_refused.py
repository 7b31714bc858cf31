"""A subtitle such as `December 2026 invoices` is refused as an unreadable date below `Payment date,TODAY`.

`--control` swaps the two title rows.
"""

from support.payment_files import *


def reproduce_bug():
    rows = [f"Payment date:,{format_time(time.time())[:10]}", "December 2026 invoices"]
    title = "\n".join(select_input(rows, rows[::-1]))
    return check_cases({repr(title): (f"{title}\nid,payee,amount\n@a,member-1,1.00\n", [100])})


run_reproduction(reproduce_bug)
