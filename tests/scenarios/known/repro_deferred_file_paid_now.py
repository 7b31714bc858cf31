"""A file is paid at once although a title or a column name defers it, or scales its amounts.

`--control` uses the nearest wording that is refused.
"""

from support.payment_files import *


def reproduce_bug():
    start, end = (time.strftime("%d.%m.%Y", time.gmtime(time.time() + days * 86400)) for days in (-1, 70))
    month = time.strftime("%B %Y", time.gmtime(time.time() + 70 * 86400))
    cases = {}
    for pair in [
        (f"Payments {start} - {end} on hold pending approval", f"Payments {start} - {end} on hold"),
        (f"Payments {start} - {end}, do not send yet", f"Payments {start} - {end}, do not pay yet"),
        (f"Execution date: {start} -> {end} (postponed by Ann)", f"Execution date: {start} -> {end} (postponed)"),
        (f"Execution date\n{month}", f"Execution date: {month}"),
        ("EUR,M. EUR", "EUR,M EUR"),
    ]:
        title = select_input(*pair)
        cases[repr(title)] = (f"{title}\nid,payee,amount\n@a,member-1,1.00\n", [0])
    name = select_input("Due date / payment date", "Payment date / due date")
    cases[f"column {name}"] = (f"id,payee,amount,{name}\n@a,member-1,1.00,{end}\n", [0])
    return check_cases(cases)


run_reproduction(reproduce_bug)
