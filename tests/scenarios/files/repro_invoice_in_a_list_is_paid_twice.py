# open:
"""An invoice that one payment lists among others, and another names alone, is paid twice without a warning.

The second file of each pair must stop under --yes. --control puts the same numbers into the invoice column.
"""

from payment_run_support import IS_CONTROL, build_pain_file, create_id, run_check


def build_csv_file(amount, text, numbers):
    column, cell = ("invoice", numbers) if IS_CONTROL else ("reference", text)
    return f'id,payee,amount,{column}\n{create_id()},member-1,{amount},"{cell}"\n'


def build_xml_file(amount, text, numbers):
    if IS_CONTROL:
        documents = (f"<Strd><RfrdDocInf><Nb>{number}</Nb></RfrdDocInf></Strd>" for number in numbers.split(", "))
        return build_pain_file((amount, "".join(documents)))
    return build_pain_file((amount, f"<Ustrd>{text}</Ustrd>"))


CASES = [
    (build_csv_file, ("100.00", "Invoice 5088", "5088"), ("300.00", "Invoices 5088, 5089", "5088, 5089")),
    (build_csv_file, ("310.00", "Invoices 5188, 5189", "5188, 5189"), ("210.00", "Invoice 5189", "5189")),
    (build_xml_file, ("320.00", "INV-6001, INV-6002", "INV-6001, INV-6002"), ("220.00", "INV-6002", "INV-6002")),
    (
        build_xml_file,
        ("330.00", "Invoices 998, 999, 1000", "998, 999, 1000"),
        ("430.00", "Invoices 1000, 1001", "1000, 1001"),
    ),
]


def list_failures(devnet):
    for build_file, first, second in CASES:
        devnet.pay_valid_file(build_file(*first))
        result = devnet.pay_file(build_file(*second))
        if result.paid_minor:
            yield f"{second[1]!r} was paid after {first[1]!r}, with exit status {result.returncode}"


run_check(list_failures)
