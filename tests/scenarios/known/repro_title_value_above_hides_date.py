"""In title rows of the form `label,value`, the value above a date replaces the date's own label.

So a future date of payment is ignored below `Supplier invoices`, and a period's end is refused. `--control` omits the
first row.
"""

from support.payment_files import *


def reproduce_bug():
    start, date = (time.strftime("%Y-%m-%d", time.gmtime(time.time() + days * 86400)) for days in (-8, 40))
    cases = {}
    for first_row, label, expected_total in [
        ("Report,Supplier invoices", "Payment run", 0),
        ("Company,Baltic Freight Services", "Scheduled for", 0),
        ("Firma,Acme Shipping", "Ausführungsdatum", 0),
        (f"Period start,{start}", "Period end", 100),
        ("Company,Acme", "Pay no later than", 100),
    ]:
        title = select_input(f"{first_row}\n", "") + f"{label},{date}"
        cases[repr(title)] = (f"{title}\nid,payee,amount\n@a,member-1,1.00\n", [expected_total])
    return check_cases(cases)


run_reproduction(reproduce_bug)
