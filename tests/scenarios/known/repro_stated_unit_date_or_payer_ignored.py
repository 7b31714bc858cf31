"""A file is paid at once, although it states another unit, a later date of payment or another payer.

`--control` states each in a form that is recognized.
"""

from support.payment_files import *


def reproduce_bug():
    date = time.strftime("%Y-%m-%d", time.gmtime(time.time() + 40 * 86400))
    columns = [
        ("Invoice payment date", "payment date", date),
        ("Order execution date", "execution date", date),
        ("payer name", "payer", "member-2"),
    ]
    cases = {
        name: (f"id,payee,amount,{select_input(name, control_name)}\n@a,member-1,1.00,{value}\n", [0])
        for name, control_name, value in columns
    }
    cases["cents"] = (f"Amounts in {select_input('cents', 'USD')}\nid,payee,amount\n@a,member-1,100\n", [0, 100])
    return check_cases(cases)


run_reproduction(reproduce_bug)
