"""A future date of payment is ignored below a title line such as `Sorted by,Due date`, which is taken for its label.

`--control` omits the first title line.
"""

from support.payment_files import *


def reproduce_bug():
    date, cases = format_time(time.time() + 40 * 86400)[:10], {}
    for first_line, label in [
        ("Sorted by,Due date", ""),
        ("Sorted by,Due date", ","),
        ("Sorted by,Due date", "Termin,"),
        ("Sorted by due date", ""),
        ("Grouping,Invoice date", "Bank,"),
        ("Aging:,Due date", "Termin,"),
        ("Column,Due date", "Zahlung,"),
        ("Approved by,Ann", ""),
        ("Created,2020-01-09", ""),
    ]:
        title = select_input(f"{first_line}\n", "") + label + date
        cases[repr(title)] = (f"{title}\nid,payee,amount\n@a,member-1,1.00\n", [0])
    return check_cases(cases)


run_reproduction(reproduce_bug)
