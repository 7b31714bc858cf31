"""A file is paid at once, because the label of the run before its title's future date is parsed as a period's start.

`--control` omits the label.
"""

from support.payment_files import *


def reproduce_bug():
    date = time.strftime("25.%m.%Y", time.gmtime(time.time() + 32 * 86400))
    labels = {
        "Payment run": time.strftime(" %m/%y", time.gmtime(time.time() + 32 * 86400)),
        "Payment batch": " 1/1",
        "Payroll": time.strftime(" %b %y", time.gmtime(time.time() - 32 * 86400)),
    }
    titles = [f"{name}{select_input(label, '')} - {date}" for name, label in labels.items()]
    return check_cases({title: (f"{title}\nid,payee,amount\n@a,member-1,1.00\n", [0]) for title in titles})


run_reproduction(reproduce_bug)
