"""A row whose amount an unquoted comma splits or shifts must be refused, or paid in full.

Trigger: the amount has the network's currency code or symbol, which docs/paying.md allows. The network's
currency is SEK, whose symbol is `kr`. With --control, the same rows have no currency.
"""

import sys

sys.dont_write_bytecode = True
from support.file_cases import *

CODE_PREFIX, CODE_SUFFIX, SYMBOL_SUFFIX = ("", "", "") if IS_CONTROL else ("SEK ", " SEK", " kr")
cases = [
    # This row has every field of the header, and one more.
    Case(f"id,payee,reference,amount,memo\na,member-1,Invoices 4088, 4089,{CODE_PREFIX}125.00,\n", [[], [12500]]),
    Case(f"id,payee,reference,amount,memo\nb,member-1,Invoices 88, 89,1250.00{CODE_SUFFIX}\n", [[], [125000]]),
    Case(f"id,payee,amount,reference\nc,member-1,1250,50{SYMBOL_SUFFIX}\n", [[], [125050]]),
    Case(f"id,payee,amount,reference\nd,member-1,1,250{SYMBOL_SUFFIX}\n", [[], [125000]]),
]
run_reproduction(lambda: check_cases(cases, "SEK"))
