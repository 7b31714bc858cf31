"""A row whose id is a full date with a month name is paid again after a spreadsheet reformats that id.

`--control` sends the original ids again.
"""

from support.payment_files import *

ID_PAIRS = [
    ("12-Jan-2027", "12-Jan-27"),
    ("13-JAN-2027", "13/01/2027"),
    ("14 Jan 2027", "14-Jan-27"),
    ("Jan 15, 2027", "15-Jan-27"),
    ("16-Jan-2027 09:30:45", "16/01/2027 09:30"),
]


def reproduce_bug() -> str | None:
    return check_id_pairs(ID_PAIRS)


run_reproduction(reproduce_bug)
