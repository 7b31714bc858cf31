"""One Byzantine member of four must not stop an honest member's payments. No honest node or link fails.

Member 3 gets a payment to member 1 and a skip above it certified, hides both, closes and forks. In the seal's last block it shows the skip's
certificate to member 1, which then spends a part of this saved inflow. With --control, it shows the payment's certificate instead.
"""

from support.prelude import *
from support.seals import ByzantineCluster

FORKER, AMOUNT, TIMEOUT_SECONDS = 3, 90_000, int(get_argument("--timeout", 30))


def reproduce_bug():
    # The settlement interval keeps the automatic checkpoint, by default hourly, out of the test.
    options = ["--block-interval", "3s", "--replicas", "1", "--deposit", str(DEPOSIT), "--settlement-interval", "9999h"]
    with ByzantineCluster(4, 1, options) as cluster:
        head, payee = cluster.open_chain(FORKER), cluster.nodes[1]
        cluster.send_command("set_endorsing", value=False)
        # Member 0 locks a conflicting skip, so that the honest members cannot certify the payment themselves.
        cluster.certify_batch(FORKER, head, [], [0])
        payment = cluster.certify_batch(FORKER, head, [[1, AMOUNT]], [1, 2])
        skip = cluster.certify_batch(FORKER, payment, [], [1, 2])
        conflicting_batch = cluster.send_command("sign_batch", payer=FORKER, batch=head, payments=[[2, 1]])
        cluster.send_command("close_account", sender=FORKER)
        cluster.send_command("submit_locks", sender=FORKER, locks=[conflicting_batch])
        time.sleep(2.7)
        cluster.send_command("send_certificate", batch=payment if IS_CONTROL else skip, recipients=[1])
        require_value(
            wait_until(lambda: cluster.send_command("get_account", member=FORKER)["reporter_count"] is None, 30),
            "the seal ends",
        )
        time.sleep(3)
        balances = [get_saved_balance(node) for node in cluster.nodes]
        require_value(balances[1] == DEPOSIT + AMOUNT, f"member 1 has saved the payment, got {balances}")

        def is_saved(payment_id, amount):
            return payee.submit_payment(payment_id, "member-2", amount, wait=1).status == 201

        if wait_until(lambda: all([is_saved("large", DEPOSIT + 1), is_saved("small", 1)]), TIMEOUT_SECONDS):
            return None
        statuses = [payee.get_payment_status(payment_id) for payment_id in ("large", "small")]
        for node in cluster.nodes:
            print_log(
                node.name,
                {name: node.get_status().get(name) for name in ("ready", "waiting_on", "settlement_stall", "warnings")},
            )
        payee.call_api("POST", "/v1/settlements")
        print_log("saved after an operator requested a checkpoint:", bool(wait_until(lambda: is_saved("small", 1), 20)))
        return f"after {TIMEOUT_SECONDS} s, two funded payments of member 1 are {statuses}"


run_reproduction(lambda: retry_setup(reproduce_bug))
