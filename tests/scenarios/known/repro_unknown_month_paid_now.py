# open:
"""A row is paid at once if the month of its future date and the name of that column are both in an unknown language.

`--control` names the column `Datum`.
"""

from support.payment_files import *


def reproduce_bug():
    header, year = f"id,payee,amount,{select_input('Dies', 'Datum')}", time.gmtime().tm_year + 1
    return check_cases({"unknown month": (f"{header}\n@a,member-1,1.00,15 Martius {year}\n", [0])})


run_reproduction(reproduce_bug)
