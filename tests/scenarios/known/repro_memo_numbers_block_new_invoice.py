# open:
"""A new invoice is refused as a duplicate if an earlier memo has a quantity, range or date with the same digits.

The amounts differ. `--control` uses the memo `Freight`.
"""

from support.payment_files import *


def reproduce_bug():
    violations = []
    with create_cluster() as cluster:
        for memo, invoice in [
            ("Weeks 27 - 30", "2730"),
            ("Loads 11 & 12", "1112"),
            ("100 pallets on 5 Jan", "100"),
            ("Delivered 5 Jan 2024 14 pallets", "2024/14"),
        ]:
            text = f"id,payee,amount,memo\na-{invoice},member-1,1.00,{select_input(memo, 'Freight')}\n"
            require_value(pay_file(cluster, text)[1] == 100, f"the row with memo {memo!r} is paid")
            if pay_file(cluster, f"id,payee,amount,invoice\nb-{invoice},member-1,2.00,{invoice}\n")[1] != 200:
                violations.append(f"memo {memo!r} blocks invoice {invoice}")
    return "; ".join(violations)


run_reproduction(reproduce_bug)
