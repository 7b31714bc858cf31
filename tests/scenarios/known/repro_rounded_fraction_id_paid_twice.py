"""A row is paid again after a spreadsheet rounds or omits the fractional seconds of its timestamp id.

`--control` sends the original ids again.
"""

from support.payment_files import *

ID_PAIRS = [
    ("2027-01-18 09:30:45.123456", "2027-01-18 09:30:45.123"),
    ("2027-01-19 09:30:45.126", "19.01.2027 09:30:45.13"),
    ("2027-01-20 09:30:45,123", "20.01.2027 09:30"),
    ("1/21/2027 9:30:45.123 PM", "1/21/2027 21:30"),
    ("2027-01-22 09:30:59.700", "22/01/2027 09:31"),
]


def reproduce_bug() -> str | None:
    return check_id_pairs(ID_PAIRS)


run_reproduction(reproduce_bug)
