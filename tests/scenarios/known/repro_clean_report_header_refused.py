"""A file without a future date of payment is refused because of a report's usual title or a due date's column name.

`--control` uses the nearest wording that is accepted.
"""

from support.payment_files import *


def reproduce_bug():
    start, end = (time.strftime("%d.%m.%Y", time.gmtime(time.time() + days * 86400)) for days in (-8, 40))
    titles = [
        (f"Period: {start} 00:00 - {end} 23:59", f"Period: {start} - {end}"),
        (f"From date: {start},To date: {end}", f"From: {start},To: {end}"),
        (f"Date from: {start}\nDate to: {end}", f"Period from: {start}\nPeriod to: {end}"),
        (f"Frozen Foods Ltd: payments {start} - {end}", f"Fresh Foods Ltd: payments {start} - {end}"),
        (f"Period {start} - {end}, VAT not included", f"Period {start} - {end}, VAT excluded"),
        (f"Payments {start} - {end} net of withholding tax", f"Payments {start} - {end} net of tax"),
        (time.strftime(f"Created {start} 23.12.%y", time.gmtime(time.time() + 366 * 86400)), f"Created {start} 23.13"),
        (f"Payment date: {start}-{start}", f"Payment date: {start} - {start}"),
        ("Currency: EUR,M. Virtanen", "Currency: EUR,J. Virtanen"),
    ]
    titles = [select_input(*pair) for pair in titles]
    cases = {repr(title): (f"{title}\nid,payee,amount\n@a,member-1,1.00\n", [100]) for title in titles}
    for pair in [("Due date of payment", "Payment due date"), ("Discount payment date", "Discount date")]:
        name = select_input(*pair)
        cases[f"column {name}"] = (f"id,payee,amount,{name}\n@a,member-1,1.00,{end}\n", [100])
    return check_cases(cases)


run_reproduction(reproduce_bug)
