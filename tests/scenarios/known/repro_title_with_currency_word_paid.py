"""A title that has the word "currency" before "in US dollars" no longer stops a run in euros.

With --control, the titles lack that word.
"""

from support.payment_files import check_cases, select_input
from support.prelude import *

ROWS = "id,payee,amount\n@a,member-1,1250.00\n"
WORD = select_input("currency", "supplier")

run_reproduction(
    lambda: check_cases(
        {
            "dollars": (f"Foreign {WORD} payment run - amounts in US dollars\n{ROWS}", [0]),
            "pounds": (f"Multi-{WORD} payables report (all amounts in pounds)\n{ROWS}", [0]),
        }
    )
)
