"""A clean payment file is refused because the end of the period in its title is parsed as a date of payment.

`--control` writes both ends of the period in full, which is accepted.
"""

from support.payment_files import *


def reproduce_bug():
    now, end_time = time.gmtime(time.time() - 86400), time.gmtime(time.time() + 40 * 86400)
    start_patterns = select_input(["%d.%m.", "%d %B"], ["%d.%m.%Y", "%d %B %Y"])
    titles = [
        f"Payments {time.strftime(start_pattern, now)} - {time.strftime(end_pattern, end_time)}"
        for start_pattern, end_pattern in zip(start_patterns, ["28.%m.%Y", "28 %B %Y"], strict=True)
    ]
    titles.append(time.strftime(f"Payments {select_input('1', '1 %B %Y')} - 28 %B %Y", now))
    titles.append(time.strftime(f"Payroll for the month {select_input('ended', 'ending')} 28 %B %Y", end_time))
    totals = dict.fromkeys(titles, 100)
    # A period of payments that has not started is a later date of payment, in either spelling.
    totals[time.strftime(f"Payments {select_input('1', '1 %B %Y')} - 28 %B %Y", end_time)] = 0
    return check_cases(
        {title: (f"{title}\nid,payee,amount\n@a,member-1,1.00\n", [total]) for title, total in totals.items()}
    )


run_reproduction(reproduce_bug)
