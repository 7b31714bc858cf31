# fixed:
# fixed: --date-only
"""A file is paid twice after a spreadsheet drops only the seconds of its timestamp ids.

With `--date-only`, it drops the whole time of day. `--control` sends the original ids again.
"""

from support.payment_files import *

ID_PAIRS = [
    ("1/18/2027 9:30:45", "1/18/2027 9:30"),
    ("19.1.2027 9.30.45", "19.1.2027 9.30"),
    ("2027/01/20 09:30:45", "2027/1/20 9:30"),
    ("21-01-2027 09:30:45", "21-1-2027 09:30"),
    ("01/22/2027 09:30:45 PM", "1/22/2027 21:30"),
]


def reproduce_bug():
    repaid_pairs = []
    with create_cluster() as cluster:
        for original_id, converted_id in ID_PAIRS:
            if "--date-only" in sys.argv:
                converted_id = converted_id.split()[0]
            converted_id = select_input(converted_id, original_id)
            result, total = pay_file(cluster, f"id,payee,amount\n{original_id},member-1,1.00\n")
            require_value(total == 100, f"the id {original_id!r} is paid: {result.stderr}")
            if pay_file(cluster, f"id,payee,amount\n{converted_id},member-1,1.00\n")[1]:
                repaid_pairs.append((original_id, converted_id))
        # Another payee, amount or day is a new payment, and so is a row beside the original.
        for rows in [
            "1/18/2027,member-2,1.00",
            "1/20/2027,member-1,2.00",
            "1/23/2027,member-1,1.00",
            "19.1.2027 9.30.45,member-1,1.00\n2027-01-19,member-1,1.00",
        ]:
            if not repaid_pairs and not pay_file(cluster, f"id,payee,amount\n{rows}\n")[1]:
                return f"the new row of {rows!r} is not paid"
    if repaid_pairs:
        return f"both ids of each pair are paid: {repaid_pairs}"


run_reproduction(reproduce_bug)
