"""A file with an unclosed quote must be refused, or every row must be paid.

Trigger: a field starts with a quote that its row does not close, and a later row has an inch mark in the
middle of a field, which is invalid in RFC 4180. With --control, the later row has no inch mark.
"""

import sys

sys.dont_write_bytecode = True
from support.file_cases import *

UNIT = " inch" if IS_CONTROL else '"'
ROWS = [
    '{0}1,member-1,100.00,"Nordic Star voyage 12',
    "{0}2,member-2,200.00,toll",
    f"{{0}}3,member-3,300.00,12{UNIT} pipes",
    "{0}4,member-1,5.00,fee",
]
cases = [
    Case(
        f"id,payee,amount,{column}\n" + "".join(row.format(column) + "\n" for row in ROWS),
        [[], [10000, 20000, 30000, 500]],
    )
    for column in ("reference", "note")
]
run_reproduction(lambda: check_cases(cases))
