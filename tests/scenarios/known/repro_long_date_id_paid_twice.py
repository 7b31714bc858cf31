# open:
"""A row is paid again after a spreadsheet saves its date id in a format with a word that is not a month name.

`--control` sends the original ids again.
"""

from support.payment_files import *

ID_PAIRS = [
    ("2027-07-05", "Monday, July 5, 2027"),
    ("2027-07-07", "7 de julio de 2027"),
    ("2027-07-09", "2027年7月9日"),
    ("2027-07-10", "10.7.2027 г."),
]


def reproduce_bug() -> str | None:
    return check_id_pairs(ID_PAIRS)


run_reproduction(reproduce_bug)
