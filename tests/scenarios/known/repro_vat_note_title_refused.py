"""A title's period, due or delivery date refuses the file if the line above has a VAT note or an unrelated value.

`--control` omits the first title line.
"""

from support.payment_files import *


def reproduce_bug():
    date, cases = format_time(time.time() + 40 * 86400)[:10], {}
    for first_line, label in [
        ("Amounts do not include VAT", "Period ending "),
        ("Prices not inclusive of VAT", "Pay by "),
        ("Range,Year to date", "Period end,"),
        ("Company,Acme", "Delivery,"),
        ("Vessel,Aurora", "ETA,"),
        ("Terms,Net 30 day", "Due,"),
        ("Prepared by,Ann Holliday", "Due,"),
    ]:
        title = select_input(f"{first_line}\n", "") + label + date
        cases[first_line] = (f"{title}\nid,payee,amount\n@a,member-1,1.00\n", [100])
    return check_cases(cases)


run_reproduction(reproduce_bug)
