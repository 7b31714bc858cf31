"""A column `Date` with 1 January of the current year is refused as a future date in several standard notations.

`--control` uses the previous year.
"""

from support.payment_files import *

DATE_FORMATS = ["1 января {}\u202fг.", "1 січня {}\u202fр.", "1 de gener del {}", "1 בינואר {}", "1 Ean {}"]


def reproduce_bug() -> str:
    year = time.localtime().tm_year - select_input(0, 1)
    dates = [date_format.format(year) for date_format in DATE_FORMATS]
    return check_cases({date: (f"id,payee,amount,Date\n@a,member-1,1.00,{date}\n", [100]) for date in dates})


run_reproduction(reproduce_bug)
