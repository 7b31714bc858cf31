# open:
"""A row is paid again after a spreadsheet rounds its timestamp id to midnight of the next day.

`--control` sends the original ids again.
"""

from support.payment_files import *

ID_PAIRS = [
    ("2027-01-18 23:59:59.700", "19/01/2027 00:00:00"),
    ("2027-01-31 23:59:59.999", "2/1/2027 0:00"),
    ("2027-12-31 23:59:59.999999", "2028-01-01 00:00:00.000"),
]


def reproduce_bug() -> str | None:
    return check_id_pairs(ID_PAIRS)


run_reproduction(reproduce_bug)
