# open:
"""A row that is stopped as a likely duplicate in a file of its own is paid if its original is in the same file.

Both rows have the same payee, amount, shipment and leg. --control sends the second row in a file of its own.
"""

from payment_run_support import IS_CONTROL, create_id, run_check

CASES = [
    ("reference", "Invoice {number}", "Invoice {number} (reminder)"),
    ("memo", "Invoice {number}", "Invoice {number}"),
    ("shipment,leg,reference", "S-{number},2,Freight Oulu", "S-{number},2,Freight Oulu-Pori"),
]


def list_failures(devnet):
    number = 7000
    for columns, *cells in CASES:
        for is_first_row_paid in (True, False):
            number += 1
            header = f"id,payee,amount,{columns}\n"
            first, second = (f"{create_id()},member-1,{number}.00,{text.format(number=number)}\n" for text in cells)
            paid_minor = devnet.pay_valid_file(header + first).paid_minor if is_first_row_paid or IS_CONTROL else 0
            paid_minor += devnet.pay_file(header + ("" if IS_CONTROL else first) + second).paid_minor
            if paid_minor > number * 100:
                kind = "appended to a paid file" if is_first_row_paid else "in a new file"
                yield f"{kind}: {second.strip()!r} was paid besides {first.strip()!r}"


run_check(list_failures)
