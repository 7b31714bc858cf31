"""A file whose `metadata.sender` is the cargo's consignor is refused. Renaming that key would reject its paid rows.

`--control` names the column `metadata.consignor`.
"""

from support.payment_files import *


def reproduce_bug():
    column = select_input("metadata.sender", "metadata.consignor")
    return check_cases({column: (f"id,payee,amount,{column}\n@a,member-1,1.00,member-2\n", [100])})


run_reproduction(reproduce_bug)
