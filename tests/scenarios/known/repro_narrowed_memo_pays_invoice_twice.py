"""An invoice that an earlier payment lists in its memo is paid again, because the memo parser no longer finds it.

`--control` has lists whose numbers have equal digit counts.
"""

from support.payment_files import *

INVOICE_LISTS = select_input([["987", "2013"], ["27 / 99", "27 / 100"]], [["1987", "2013"], ["27 / 98", "27 / 99"]])


def reproduce_bug() -> str | None:
    with create_cluster() as cluster:
        for index, invoices in enumerate(INVOICE_LISTS):
            text = f"id,payee,amount,memo\nlist-{index},member-1,2.00,{' '.join(invoices)}\n"
            result, total = pay_file(cluster, text)
            require_value(total == 200, f"the list {invoices} is paid: {result.stderr}")
        repaid_invoices = []
        for index, invoice in enumerate(invoice for invoices in INVOICE_LISTS for invoice in invoices):
            result, total = pay_file(cluster, f"id,payee,amount,invoice\nsingle-{index},member-1,1.00,{invoice}\n")
            if total:
                repaid_invoices.append(invoice)
            else:
                require_value("may pay an invoice twice" in result.stderr, f"the row is a duplicate: {result.stderr}")
        if repaid_invoices:
            return f"the listed invoices {repaid_invoices} are paid twice"


run_reproduction(reproduce_bug)
