"""A file that states dollars is paid in euros. With --control, it states them in a form that is recognized."""

from support.payment_files import check_cases, select_input
from support.prelude import *

ROWS = "id,payee,amount,Payment currency\n@a,member-1,1.00,{}\n@b,member-1,2.00,{}\n"
CASES = {
    "one cell is a symbol": (ROWS.format(select_input("€", "EUR"), "USD"), [0]),
    "one cell is a dash": (ROWS.format(select_input("-", ""), "USD"), [0]),
    "column of symbols": (ROWS.format(*select_input("$$", ["USD", "USD"])), [0]),
    "title and empty currency column": (
        f"Amounts in USD\nid,payee,amount,{select_input('currency', 'memo')}\n@a,member-1,1.00,\n",
        [0],
    ),
    "title with a name": (f"Amounts in {select_input('US dollars', 'USD')}\nid,payee,amount\n@a,member-1,1.00\n", [0]),
}

run_reproduction(lambda: check_cases(CASES))
