"""One invalid row submits nothing. Trigger: an id with a dot segment. With --control, the id is only that segment."""

from support.payment_files import check_cases, select_input
from support.prelude import *

TEXT = f"id,payee,amount\n@a,member-1,1.00\n{select_input('INV/./7', '.')},member-2,2.00\n"

run_reproduction(lambda: check_cases({"dot segment": (TEXT, [0, 300])}))
