"""A cancelled id that never had a payment makes a row with another spelling of its date a likely duplicate.

A cancelled payment with the row's payee and amount must still stop the run. `--control` cancels no unused id.
"""

from support.payment_files import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.nodes[0]
        node.submit_payment("2027-01-14", "member-1", 100, process_after=format_time(time.time() + 3600))
        require_value(cancel_payment(node, "2027-01-14").status == 200, "the payment is cancelled")
        if pay_file(cluster, "id,payee,amount\n2027.01.14,member-1,1.00\n")[1]:
            return "the cancelled payment 2027-01-14 was paid as 2027.01.14"
        require_value(IS_CONTROL or cancel_payment(node, "2027-01-13").status == 404, "the unused id is cancelled")
        result, total = pay_file(cluster, "id,payee,amount\n2027.01.13,member-1,1.00\n")
        if "may pay the same invoice" in result.stderr:
            return f"a row without an earlier payment is a duplicate: {result.stderr}"
        require_value(total == 100, f"the row is paid: {result.stderr}")


run_reproduction(reproduce_bug)
