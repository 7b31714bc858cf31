# open:
"""A row whose id is a month name with only a year or a day is paid again after a spreadsheet reformats that id.

`--control` sends the original ids again.
"""

from support.payment_files import *

ID_PAIRS = [
    ("Jan 2027", "01/01/2027"),
    ("February 2027", "2027-02-01"),
    ("March 15", "15/03/2027"),
    ("16 April", "16. Apr"),
]


def reproduce_bug() -> str | None:
    return check_id_pairs(ID_PAIRS)


run_reproduction(reproduce_bug)
