"""A file is refused, because the purchase order number `PO YYYY-03-15` is parsed as a Czech weekday and a future date.

`--control` uses the prefix `ABC`.
"""

import datetime

from support.payment_files import *


def reproduce_bug():
    value = f"{select_input('PO', 'ABC')} {datetime.datetime.now(datetime.UTC).year + 1}-03-15"
    return check_cases({value: (f"id,payee,amount,Tracking\n@a,member-1,1.00,{value}\n", [100])})


run_reproduction(reproduce_bug)
