# open:
"""A row has an unquoted delimiter in its reference and omits its last field, so it pays a number of its reference as the amount.

With --control, the reference is quoted.
Without it, a CSV writer gives the same bytes for the reference `Invoices 88`, the amount 89 and the shipment 1250.
"""

from support.payment_files import check_cases, select_input
from support.prelude import *

REFERENCE = select_input("Invoices 88,89", '"Invoices 88,89"')
TEXT = f"id,payee,reference,amount,shipment\n@a,member-1,Invoice 87,500,7001\n@b,member-1,{REFERENCE},1250\n"

run_reproduction(lambda: check_cases({"shifted": (TEXT, [0, 175000])}))
