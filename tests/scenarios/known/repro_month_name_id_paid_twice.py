"""A row whose id is a full date with a month name is paid again after a spreadsheet reformats that id.

`--control` sends the original ids again.
"""

from file_support import *

ID_PAIRS = [
    ("12-Jan-2027", "12-Jan-27"),
    ("13-JAN-2027", "13/01/2027"),
    ("14 Jan 2027", "14-Jan-27"),
    ("Jan 15, 2027", "15-Jan-27"),
    ("16-Jan-2027 09:30:45", "16/01/2027 09:30"),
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
