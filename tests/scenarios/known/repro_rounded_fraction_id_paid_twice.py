"""A row is paid again after a spreadsheet rounds or omits the fractional seconds of its timestamp id.

`--control` sends the original ids again.
"""

from file_support import *

ID_PAIRS = [
    ("2027-01-18 09:30:45.123456", "2027-01-18 09:30:45.123"),
    ("2027-01-19 09:30:45.126", "19.01.2027 09:30:45.13"),
    ("2027-01-20 09:30:45,123", "20.01.2027 09:30"),
    ("1/21/2027 9:30:45.123 PM", "1/21/2027 21:30"),
    ("2027-01-22 09:30:59.700", "22/01/2027 09:31"),
]


def reproduce_bug() -> str | None:
    template, repaid_pairs = 'id,payee,amount\n"{}",member-1,1.00\n', []
    with create_cluster() as cluster:
        for original_id, converted_id in ID_PAIRS:
            result, total = pay_file(cluster, template.format(original_id))
            require_value(total == 100, f"the id {original_id!r} is paid: {result.stderr}")
            if pay_file(cluster, template.format(select_input(converted_id, original_id)))[1]:
                repaid_pairs.append((original_id, converted_id))
    if repaid_pairs:
        return f"both ids of each pair are paid: {repaid_pairs}"


run_reproduction(reproduce_bug)
