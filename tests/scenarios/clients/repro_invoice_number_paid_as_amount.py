"""A whole amount between an unquoted text and another amount must be refused.

Trigger: the unquoted text is a list of invoice numbers without a letter, and the row omits its empty last
field. With --control, the text starts with a word, as in the example of docs/paying.md.
"""

import sys

sys.dont_write_bytecode = True
from support.file_cases import *

PREFIX = "Invoices " if IS_CONTROL else ""
cases = [Case(f"id,payee,reference,amount,memo\na,member-1,{PREFIX}270088, 270089,1250.00\n", [[], [125000]])]
run_reproduction(lambda: check_cases(cases))
