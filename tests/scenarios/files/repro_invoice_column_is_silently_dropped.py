# open:
"""A column such as `Invoice Nr` or `Payment reference` is ignored without a message.

The run must stop and ask for a profile, or the payee must receive the value and a repeat must stop.
--control names the columns `invoice` and `reference`.
"""

from payment_run_support import IS_CONTROL, create_id, run_check

COLUMNS = [
    ("Invoice Nr", "invoice"),
    ("Supplier invoice no", "invoice"),
    ("Rechnungsnummer", "invoice"),
    ("Payment reference", "reference"),
    ("Viitenumero", "reference"),
]


def list_failures(devnet):
    for index, (column, field) in enumerate(COLUMNS):
        header = f"id,payee,amount,{field if IS_CONTROL else column}\n"
        row_id, value = create_id(), f"RE-81{index}1"
        result = devnet.pay_file(f"{header}{row_id},member-1,{120 + index}.00,{value}\n")
        assert result.paid_minor or not IS_CONTROL, result.stderr
        if result.paid_minor and value not in devnet.find_payment(row_id).values():
            yield f"{column!r}: the payment has no {value!r}, and the exit status is {result.returncode}"
        rows = "".join(f"{create_id()},member-1,{220 + index}.00,RE-82{index}2\n" for _ in range(2))
        if devnet.pay_file(header + rows).paid_minor:
            yield f"{column!r}: two rows with RE-82{index}2 and one amount were both paid"


run_check(list_failures)
