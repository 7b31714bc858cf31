"""A file is paid at once if its title has a row of labels above a row of values, and the last label is like `Prepared by`.

That label is applied to the first value, which is the future execution date. `--control` has one label per row.
"""

from support.payment_files import *


def reproduce_bug():
    date = time.strftime("%Y-%m-%d", time.gmtime(time.time() + 40 * 86400))
    cases = {}
    for label, value in [("Prepared by", "Ann"), ("Batch number", "17"), ("Created", "2020-01-09")]:
        title = select_input(f"Execution date,{label}\n{date},{value}", f"Execution date,{date}\n{label},{value}")
        cases[label] = (f"{title}\nid,payee,amount\n@a,member-1,1.00\n", [0])
    return check_cases(cases)


run_reproduction(reproduce_bug)
