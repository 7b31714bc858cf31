"""A row that stops a run as a likely duplicate is paid without a warning if the file still has the paid row that it repeats.

--control sends the new row in a file of its own.
"""

from payment_run_support import IS_CONTROL, create_id, run_check

HEADER = "id,payee,amount,reference,shipment,leg\n"
# The amount, the reference, the shipment and the leg of the paid row and of the new one.
CASES = [
    ("770.00,,S-5001,1", "770.00,,S-5001,"),
    ("880.00,Freight Oulu-Pori 4 Jan,,", "880.00,Freight Oulu-Pori 4 Jan,S-5002,"),
]


def list_failures(devnet):
    for cells in CASES:
        paid_row, new_row = (f"{create_id()},member-1,{it}\n" for it in cells)
        devnet.pay_valid_file(HEADER + paid_row)
        assert "invoice twice" in devnet.pay_file(HEADER + new_row, "--dry-run").stdout
        result = devnet.pay_file(HEADER + ("" if IS_CONTROL else paid_row) + new_row)
        if result.paid_minor:
            yield f"{cells[1]!r} after {cells[0]!r} paid {result.paid_minor}, with exit status {result.returncode}"


run_check(list_failures)
