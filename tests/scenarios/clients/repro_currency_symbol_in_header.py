"""Amounts in another currency must be refused.

Trigger: on a EUR network, the header of the amount column has another currency's symbol. With --control,
it has that currency's code.
"""

import sys

sys.dont_write_bytecode = True
from support.file_cases import *

NAMES = ["Amount (USD)", "Amount GBP"] if IS_CONTROL else ["Amount ($)", "Amount £", "Amount (¥)"]
cases = [Case(f"ID,Payee,{name}\nrow-{index},member-1,125000.00\n", [[]]) for index, name in enumerate(NAMES)]
run_reproduction(lambda: check_cases(cases))
