"""A file is paid at once although its title has a later date of payment, which a column would refuse.

docs/paying.md refuses "a title with a later date of payment". `--control` has each date in a column.
"""

from support.payment_files import *


def reproduce_bug():
    due_time = time.gmtime(time.time() + 40 * 86400)
    cases = {
        "not-before": ("Do not pay before", "%d.%m.%Y"),
        "not-until": ("Not to be paid until", "%Y-%m-%d"),
        "weekday": ("Value date:", "%A, %B %d, %Y"),
        "format-hint": ("Value date (dd.mm.yyyy):", "%d.%m.%Y"),
        "payment-order": ("Payment order date:", "%Y-%m-%d"),
        "process-after": ("Process after:", "%Y-%m-%dT%H:%MZ"),
        "unreadable-ordinal": ("Execution date:", "15th %B %Y"),
        "unreadable-abbreviation": ("Execution date:", "%b. 15, %Y"),
    }
    template = select_input(
        '{0},"{1}"\nid,payee,amount\n@a,member-1,1.00\n', 'id,payee,amount,{0}\n@a,member-1,1.00,"{1}"\n'
    )
    return check_cases(
        {
            name: (template.format(label, time.strftime(pattern, due_time)), [0])
            for name, (label, pattern) in cases.items()
        }
    )


run_reproduction(reproduce_bug)
