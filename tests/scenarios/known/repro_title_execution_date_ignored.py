"""A future execution date is refused in a column, but paid at once if a title has it in the same format.

`--control` has the dates in a column.
"""

from support.payment_files import *


def reproduce_bug():
    due_time = time.time() + 40 * 86400
    dates = [str(int(due_time // 86400) + 25569), time.strftime("%y/%m/15", time.gmtime(due_time))]
    dates.append(time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3600)))
    template = select_input(
        "Execution date:,{}\nid,payee,amount\n@a,member-1,1.00\n",
        "id,payee,amount,execution date\n@a,member-1,1.00,{}\n",
    )
    return check_cases({date: (template.format(date), [0]) for date in dates})


run_reproduction(reproduce_bug)
