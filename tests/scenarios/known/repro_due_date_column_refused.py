"""A clean file is refused if the name of its due date column has no spaces. With --control, it has them."""

from support.payment_files import check_cases, select_input
from support.prelude import *

CASES = {
    name: (f"id,payee,amount,{select_input(name.replace(' ', ''), name)}\n@a,member-1,1.00,2031-03-15\n", [100])
    for name in ("Net Due Date", "Payment Due Date", "Expected Delivery Date")
}

run_reproduction(lambda: check_cases(CASES))
