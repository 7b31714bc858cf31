"""A file that states a currency such as TRY or RUB is paid in euros. With --control, it states USD."""

from support.payment_files import check_cases, select_input
from support.prelude import *

CASES = {}
for name in ("TRY", "RUB", "MAD"):
    code = select_input(name, "USD")
    CASES[f"title {name}"] = (f"Currency: {code}\nid,payee,amount\n@a,member-1,1250.00\n", [0])
    CASES[f"column of codes {name}"] = (
        f"id,payee,amount,WAERS\n@a,member-1,1250.00,{code}\n@b,member-2,7.00,{code}\n",
        [0],
    )
CASES["mixed column"] = (
    f"id,payee,amount,WAERS\n@a,member-1,1.00,EUR\n@b,member-2,20.00,USD\n@c,member-3,300.00,{select_input('TRY', 'SEK')}\n",
    [0],
)

run_reproduction(lambda: check_cases(CASES))
