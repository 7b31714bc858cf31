"""A row that states another currency or a future date is paid at once. With --control, it uses a recognized form."""

from support.payment_files import check_cases, select_input
from support.prelude import *


def build_case(trigger, control):
    column, value = select_input(trigger, control)
    return f"id,payee,amount,{column}\n@a,member-1,1.00,{value}\n", [0]


CURRENCIES = [("Payment currency", "US Dollar"), ("Waluta", "zł"), ("Valuta", "kr")]
DATES = [("payment date", "31/03/15"), ("Pay on", "15.03.31"), ("Payment order date", "2031-03-15")]
CASES = {case[0]: build_case(case, (case[0], "USD")) for case in CURRENCIES}
CASES |= {case[0]: build_case(case, ("Pay on", "2031-03-15")) for case in DATES}
TITLE = select_input("Invoices in January, amounts in US dollars", "Amounts in US dollars")
CASES["title"] = (f"{TITLE}\nid,payee,amount\n@a,member-1,1.00\n", [0])

run_reproduction(lambda: check_cases(CASES))
