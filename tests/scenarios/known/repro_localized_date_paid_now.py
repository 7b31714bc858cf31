"""A file is paid at once if its future date of payment has a non-English month name, or a label that is not listed.

After such a label, an ambiguous date counts in its earliest reading. `--control` uses the label `Execution date`.
"""

from support.payment_files import *


def reproduce_bug():
    now = time.gmtime()
    dates = [
        ("Ausführungsdatum", f"25. Januar {now.tm_year + 2}"),
        ("Maksupäivä", f"25. tammikuuta {now.tm_year + 2}"),
        ("Date d'exécution", f"25 janvier {now.tm_year + 2}"),
    ]
    if 1 < now.tm_yday and now.tm_mon < 12:
        # 1 December is in the future, and 12 January is the other reading. Before that day, use February.
        date = f"01/{12 if now.tm_yday >= 12 else 2:02}/{now.tm_year}"
        dates += [("Date d'exécution", date), ("Scheduled for", date)]
    cases = {}
    for label, date in dates:
        label = select_input(label, "Execution date")
        cases[f"title {label} {date}"] = (f"{label}: {date}\nid,payee,amount\n@a,member-1,1.00\n", [0])
        cases[f"column {label} {date}"] = (f"id,payee,amount,{label}\n@a,member-1,1.00,{date}\n", [0])
    return check_cases(cases)


run_reproduction(reproduce_bug)
