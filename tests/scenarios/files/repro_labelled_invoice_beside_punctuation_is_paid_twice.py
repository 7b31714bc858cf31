"""A labelled invoice number is not recognized if a slash, a hyphen or an underscore joins it or its label to another word.

--control writes a space instead of that character.
"""

import re

from payment_run_support import IS_CONTROL, create_id, run_check

# The reference of the second payment, and its amount. The first has the invoice field and 100.00.
CASES = [
    ("Invoice {}/Oulu", "100.00"),
    ("Invoice {}-Oulu", "100.00"),
    ("Invoice_{}_Oulu", "100.00"),
    ("Invoice {}/leg 2", "100.00"),
    ("PO 9981/Invoice {}", "124.00"),
]


def list_failures(devnet):
    for index, (pattern, amount) in enumerate(CASES):
        invoice = 4711 + 1000 * index
        reference = (re.sub("[-/_]", " ", pattern) if IS_CONTROL else pattern).format(invoice)
        devnet.pay_valid_file(f"id,payee,amount,invoice\n{create_id()},member-1,100.00,{invoice}\n")
        result = devnet.pay_file(f"id,payee,amount,reference\n{create_id()},member-1,{amount},{reference}\n")
        assert result.paid_minor or "invoice twice" in result.stderr, result.stderr
        if result.paid_minor:
            yield f"{reference!r} paid {amount} after the invoice {invoice}, with exit status {result.returncode}"


run_check(list_failures)
