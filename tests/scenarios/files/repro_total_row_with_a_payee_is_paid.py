"""A total or subtotal row that names its payee is paid like any other row, so the payee gets twice the sum.

The file must be refused, or pay only its invoices. --control leaves the payee of the total rows empty.
"""

from payment_run_support import IS_CONTROL, create_id, run_check


def list_failures(devnet):
    first, second = ("", "") if IS_CONTROL else ("member-1", "member-2")
    files = [
        (
            30000,
            (
                "id,payee,amount,invoice\n"
                f"{create_id()},member-1,100.00,A-101\n{create_id()},member-1,200.00,A-102\n"
                f"Total,{first},300.00,\n"
            ),
        ),
        (
            43000,
            (
                "payee;id;amount;invoice\n"
                f"member-1;{create_id()};110,00;A-103\nmember-1;{create_id()};200,00;A-104\n"
                f"{first};Subtotal member-1;310,00;\n"
                f"member-2;{create_id()};50,00;B-71\nmember-2;{create_id()};70,00;B-72\n"
                f"{second};Subtotal member-2;120,00;\n"
            ),
        ),
    ]
    for total_minor, text in files:
        result = devnet.pay_file(text)
        if result.paid_minor > total_minor:
            yield f"invoices of {total_minor} minor units paid {result.paid_minor}, with exit status {result.returncode}"


run_check(list_failures)
