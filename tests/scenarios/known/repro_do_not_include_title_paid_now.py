"""A file with the title `Do not include before DATE` is paid at once. `--control` replaces `include` with `send`."""

from support.payment_files import *


def reproduce_bug():
    date, verb = format_time(time.time() + 40 * 86400)[:10], select_input("include", "send")
    titles = [f"Do not {verb} before {date}", f"Do not {verb} in payments until {date}"]
    return check_cases({title: (f"{title}\nid,payee,amount\n@a,member-1,1.00\n", [0]) for title in titles})


run_reproduction(reproduce_bug)
