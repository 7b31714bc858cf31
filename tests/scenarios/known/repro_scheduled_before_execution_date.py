"""A row dated tomorrow is refused unless it is scheduled for that day or later.

Trigger: --process-after is 3 s from now, in a time zone where it is about noon. With --control, that option is absent.
"""

import datetime

from support.payment_files import pay_file, select_input
from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster:
        now = datetime.datetime.now(datetime.UTC)
        # From 10:00 UTC, UTC+14 has the next day. Before that, UTC-12 has the previous one.
        offset_hours = 12 - now.hour if now.hour >= 10 else -12
        os.environ["TZ"] = f"LOCAL{-offset_hours:+d}"
        local_time = now + datetime.timedelta(hours=offset_hours)
        tomorrow = local_time.date() + datetime.timedelta(days=1)
        options = select_input(["--process-after", format_time(time.time() + 3)], [])
        result, _ = pay_file(cluster, f"id,payee,amount,execution date\nrent,member-1,9.00,{tomorrow}\n", *options)
        print_log(f"exit code {result.returncode}: {result.stderr}")
        if wait_until(lambda: get_payment(cluster.nodes[0], "rent").get("status") in PAID_STATUSES, 7):
            return f"the row of {tomorrow} is paid at {local_time:%Y-%m-%d %H:%M} local time"


run_reproduction(reproduce_bug)
