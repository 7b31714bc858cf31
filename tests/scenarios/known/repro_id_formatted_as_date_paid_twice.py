"""A file that is saved by a spreadsheet and sent again pays twice, because its ids have become dates.

The script writes the converted ids itself. `--control` sends the original ids again.
"""

from support.payment_files import *


def reproduce_bug():
    violations = []
    conversions = [("2027-01-12", "12/01/2027"), ("2027-01", "Jan 27"), ("1-2", "01. Feb"), ("2027-02", "févr.-27")]
    with create_cluster() as cluster:
        for amount, (original_id, converted_id) in enumerate(conversions, 1):
            totals = [
                pay_file(cluster, f"id,payee,amount\n{payment_id},member-1,{amount}.00\n")[1]
                for payment_id in (original_id, select_input(converted_id, original_id))
            ]
            require_value(totals[0] == 100 * amount, f"the id {original_id} is paid")
            if totals[1]:
                violations.append(f"{original_id} was paid again as {converted_id}")
    return "; ".join(violations)


run_reproduction(reproduce_bug)
