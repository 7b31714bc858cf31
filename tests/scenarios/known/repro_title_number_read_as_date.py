"""A clean payment file is refused because a month or an identifier in its title is parsed as a date of payment.

`--control` uses titles without a number.
"""

from support.payment_files import *


def reproduce_bug():
    # `March 2027` is parsed as 20 March 2027, so the current month is refused before its 20th day.
    month = time.strftime("%B %Y", time.gmtime(time.time() + 14 * 86400))
    titles = [f"Payments {month}", f"Payroll {month}", "Payment batch 45010123", "Payer ID 40671015"]
    titles = select_input(titles, ["Payments", "Payroll", "Payment batch", "Payer ID"])
    return check_cases({title: (f"{title}\nid,payee,amount\n@a,member-1,1.00\n", [100]) for title in titles})


run_reproduction(reproduce_bug)
