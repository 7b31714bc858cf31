"""A payee must be able to spend a saved payment, and to pay at all, after its payer has forked and been slashed.

Byzantine member 3 gets a payment to member 0 and a skip above it certified, hides both certificates, closes, and submits a conflicting
batch. In the last block of the seal it shows the skip's certificate to member 0 only. With --control, it shows the payment's.
"""

import os
import sys
import time

sys.dont_write_bytecode = True
from support.coalition import (
    IS_CONTROL,
    ByzantineCluster,
    get_waiting_reason,
    print_log,
    require_value,
    run_reproduction,
    wait_until,
)

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", "60"))
PAYER, DEPOSIT, AMOUNT = 3, 100_000, 50_000


def reproduce_fault():
    # The settlement interval keeps the automatic checkpoint, by default hourly, out of the test.
    with ByzantineCluster(
        4, 1, ["--block-interval", "3s", "--deposit", str(DEPOSIT), "--settlement-interval", "24h"]
    ) as cluster:
        node = cluster.members[0][0]
        head = cluster.open_chain(PAYER)
        cluster.send_command("set_endorsing", value=False)
        # Member 2 locks a conflicting skip, so that the honest members cannot certify the payment themselves.
        cluster.certify_batch(PAYER, head, [], [2])
        payment = cluster.certify_batch(PAYER, head, [[0, AMOUNT]], [0, 1])
        skip = cluster.certify_batch(PAYER, payment, [], [0, 1])
        conflicting_batch = cluster.send_command("sign_batch", payer=PAYER, batch=head, payments=[[1, 1]])
        cluster.send_command("close_account", sender=PAYER)
        cluster.send_command("submit_locks", sender=PAYER, locks=[conflicting_batch])
        time.sleep(1.5)
        require_value(
            cluster.send_command("get_account", member=PAYER)["reporter_count"] is not None, "the seal is under way"
        )
        cluster.send_command("send_certificate", batch=payment if IS_CONTROL else skip, recipients=[0])

        def is_available():
            return node.call_api("GET", "/v1/balance").body.get("available_minor") == str(DEPOSIT + AMOUNT)

        require_value(wait_until(is_available, 30), "the payment is in the available balance of member 0")
        require_value(
            wait_until(lambda: cluster.send_command("get_account", member=PAYER)["reporter_count"] is None, 30),
            "the seal ends",
        )
        cluster.send_command("set_endorsing", value=True)
        print_log("ledger:", cluster.get_account(PAYER))
        print_log("balance of member 0:", node.call_api("GET", "/v1/balance").body)
        node.submit_payment("spends-inflow", "member-1", DEPOSIT + 1, wait=2)
        node.submit_payment("small", "member-2", 1)

        def list_statuses():
            return [node.get_payment_status(payment_id) for payment_id in ("spends-inflow", "small")]

        def are_saved():
            return set(list_statuses()) <= {"saved", "settled"}

        if wait_until(are_saved, TIMEOUT_SECONDS, 0.2):
            return None
        description = (
            f"after {TIMEOUT_SECONDS} s with all members connected, the two funded payments of member 0 are {list_statuses()}, "
            f"and it waits on {get_waiting_reason(node)!r}"
        )
        node.call_api("POST", "/v1/settlements")
        print_log("saved after an operator requested a checkpoint:", bool(wait_until(are_saved, 30, 0.2)))
        return description


run_reproduction(reproduce_fault)
