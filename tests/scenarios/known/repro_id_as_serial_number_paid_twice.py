"""A resent file pays twice if its ids were dates, and have become serial numbers or gained a time of day.

The script writes the converted ids itself. `--control` sends the original ids again.
"""

import datetime

from support.payment_files import *

FORMATS = ["{serial}", "%Y-%m-%d %H:%M:%S", "%Y-%m-%dT%H:%M:%S.000", "%m/%d/%Y %I:%M:%S %p", "%d.%m.%Y 0.00"]
SERIAL_EPOCH = datetime.date(1899, 12, 30)


def reproduce_bug():
    violations, template = [], "id,payee,amount\n{},member-1,1.00\n"
    with create_cluster() as cluster:
        for day, id_format in enumerate(FORMATS, 11):
            date = datetime.date(time.gmtime().tm_year, 1, day)
            converted_id = date.strftime(id_format).format(serial=(date - SERIAL_EPOCH).days)
            require_value(pay_file(cluster, template.format(date))[1] == 100, f"the id {date} is paid")
            if pay_file(cluster, template.format(select_input(converted_id, date)))[1]:
                violations.append(f"{date} was paid again as {converted_id}")
    return "; ".join(violations)


run_reproduction(reproduce_bug)
