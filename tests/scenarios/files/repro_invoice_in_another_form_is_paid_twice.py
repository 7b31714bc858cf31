# open:
"""The same invoice or leg, with the same payee and amount, is paid again in an ordinary other form.

The second file of each pair must stop under --yes. --control repeats the first form under a new id.
"""

from payment_run_support import IS_CONTROL, create_id, run_check

CASES = [
    ("reference", '"Invoice 5509, 12 pallets"', "Invoice 5509"),
    ("reference", "Invoice 5508 / 04.01.2026", "Invoice 5508"),
    ("reference", "Your invoice 5503", "Invoice 5503"),
    ("invoice", "47112", "47112.00"),
    ("reference", "1232", "1232.0"),
    ("shipment,leg", "S-9001,2", "S-9001,2.0"),
]


def list_failures(devnet):
    for index, (columns, first, second) in enumerate(CASES):
        header = f"id,payee,amount,{columns}\n"
        devnet.pay_valid_file(f"{header}{create_id()},member-1,{300 + index}.00,{first}\n")
        result = devnet.pay_file(f"{header}{create_id()},member-1,{300 + index}.00,{first if IS_CONTROL else second}\n")
        if result.paid_minor:
            yield f"{columns}: {second} was paid after {first}, with exit status {result.returncode}"


run_check(list_failures)
