"""Two consecutive rows with a ditto mark (") lose the second row. With --control, they repeat the text instead."""

from support.payment_files import check_cases, select_input
from support.prelude import *

MEMO = select_input('"', "toll")
TEXT = f"id,payee,amount,memo\n@a,member-1,1.00,toll\n@b,member-2,2.00,{MEMO}\n@c,member-3,4.00,{MEMO}\n"

run_reproduction(lambda: check_cases({"ditto marks": (TEXT, select_input([0, 700], [700]))}))
