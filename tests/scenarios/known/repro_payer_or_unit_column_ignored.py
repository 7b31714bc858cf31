"""A row is paid although a column such as `Sender`, `unit` or `metadata.pay_on` has another payer, currency or date.

`--control` uses the documented name of each column.
"""

from support.payment_files import *


def reproduce_bug():
    date, cases = format_time(time.time() + 40 * 86400)[:10], {}
    for name, control_name, invalid_value, valid_value in [
        ("Sender", "payer", "member-2", "member-0"),
        ("Debit account", "payer", "member-2", "2440"),
        ("Ordering party", "payer", "member-2", "Acme Ltd"),
        ("metadata.paid_by", "metadata.payer", "member-2", "Ron"),
        ("metadata.payment_currency", "currency", "USD", "EUR"),
        ("metadata.unit", "currency", "USD", "EUR"),
        ("unit", "currency", "US dollars", "EUR"),
        ("unit", "currency", "$", "eur"),
        ("unit", "currency", "cents", ""),
        ("metadata.pay_on", "execution date", date, "2020-01-09"),
    ]:
        for value, expected_total in [(invalid_value, 0), (valid_value, 100)]:
            text = f"id,payee,amount,{select_input(name, control_name)}\n@a,member-1,1.00,{value}\n"
            cases[f"{name} {value}"] = (text, [expected_total])
    return check_cases(cases)


run_reproduction(reproduce_bug)
