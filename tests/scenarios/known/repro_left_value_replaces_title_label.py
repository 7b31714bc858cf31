"""In a title row of values below a row of labels, the value to the left of a date replaces the label above it.

So a transfer date after `Nordfrakt AS` is ignored, and a due date is refused. `--control` omits the first column.
"""

from support.payment_files import *


def reproduce_bug():
    date, cases = format_time(time.time() + 40 * 86400)[:10], {}
    for first_label, first_value, label, expected_total in [
        ("Company", "Nordfrakt AS", "Date of payment", 0),
        ("Firma", "Nordfragt A/S", "Betalingsdato", 0),
        ("Run", "Month end", "Transfer date", 0),
        ("Payer", "member-0", "Due date", 100),
        ("Company", "Acme", "Pay by", 100),
    ]:
        title = select_input(f"{first_label},{label}\n{first_value},{date}", f"{label}\n{date}")
        cases[repr(title)] = (f"{title}\nid,payee,amount\n@a,member-1,1.00\n", [expected_total])
    return check_cases(cases)


run_reproduction(reproduce_bug)
