"""A resent file pays twice if its original ids were dates with a time of day, and a spreadsheet reformatted them.

The script writes the converted ids itself. `--control` sends the original ids again.
"""

from support.payment_files import *


def reproduce_bug():
    violations, template = [], "id,payee,amount\n{},member-1,1.00\n"
    with create_cluster() as cluster:
        for original_id, converted_id in [
            ("2027-01-17 00:00:00", "17/01/2027 00:00"),
            ("2027-01-18 09:30", "18/01/2027 09:30"),
            ("2027-01-19 09:30:45", "1/19/2027 9:30"),
            ("2027-01-20T14:05:07", "1/20/2027 2:05:07 PM"),
            ("21.01.2027 09:30:45", "21.1.2027 9.30"),
            ("2027-01-22 00:00:00", "22.01.2027"),
        ]:
            require_value(pay_file(cluster, template.format(original_id))[1] == 100, f"the id {original_id} is paid")
            if pay_file(cluster, template.format(select_input(converted_id, original_id)))[1]:
                violations.append(f"{original_id} was paid again as {converted_id}")
    return "; ".join(violations)


run_reproduction(reproduce_bug)
