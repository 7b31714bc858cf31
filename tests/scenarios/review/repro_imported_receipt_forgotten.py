"""An imported receipt makes the payee fetch the payment, which is saved once the payee holds its certificate.

The dishonest member has member-0 lock a skip, gets a payment to member-0 at the same index certified by the others, and then stays silent.
member-0 imports the receipt while its links to the other members are down for a few seconds. With --control, the links are back first.
"""

import sys
import time

sys.dont_write_bytecode = True
from support.dishonest_member import (
    IS_CONTROL,
    DishonestCluster,
    print_log,
    require_value,
    run_reproduction,
    wait_until,
)

AMOUNT, TIMEOUT = 125_050, 90


def has_payment(node):
    return any(event["type"] in ("payment.received", "payment.missing_range") for event in node.read_feed() or [])


def reproduce_fault():
    with DishonestCluster(4, ["--block-interval", "1s", "--settlement-interval", "10s"]) as cluster:
        payee, parent = cluster.members[0][0], cluster.append_batch(0)
        opening_balance = cluster.get_account(0)["settled_minor"]
        cluster.send_command("set_endorsing", value=False)
        skip = cluster.send_command("sign_batch", batch=parent)
        payment = cluster.send_command(
            "sign_batch", batch=parent, payments=[[0, AMOUNT]], remittance_groups=[[{"id": "INV-88"}]]
        )
        cluster.send_command("certify_batch", batch=skip, recipients=[0])
        cluster.send_command("certify_batch", batch=payment, recipients=[1, 2])
        receipt = cluster.send_command("export_receipt", batch=payment)

        def import_receipt():
            return payee.call_api("POST", "/v1/receipts", receipt).status == 202

        cluster.partition_members([0], [1, 2])
        time.sleep(1)
        is_imported = not IS_CONTROL and wait_until(import_receipt, 5, 0.2)
        time.sleep(2)
        cluster.partition_members()
        require_value(cluster.wait_until_ready(cluster.nodes, 30), "every node is ready after the partition")
        require_value(
            wait_until(lambda: payee.submit_payment("probe", "member-1", 1, wait=5).status == 201, 30),
            "the payee can pay again",
        )
        require_value(is_imported or wait_until(import_receipt, 10, 0.2), "POST /v1/receipts gives 202")
        if wait_until(lambda: has_payment(payee), TIMEOUT, 0.5):
            return print_log("the feed has the payment")
        change = int(cluster.get_account(0)["settled_minor"]) - int(opening_balance)
        return (
            f"POST /v1/receipts gave 202, but {TIMEOUT} s after the links returned the feed has no payment, "
            f"and the settled balance has changed by {change}, expected {AMOUNT - 1}"
        )


run_reproduction(reproduce_fault)
