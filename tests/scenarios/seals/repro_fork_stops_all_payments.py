"""Fewer than a third of the members must not stop the others' payments. No honest node or link fails.

Ten of 31 members are Byzantine, and endorse nothing. One gets a payment to member 30 and a skip above it certified, hides both, closes
and forks. In the seal's last block it shows the skip's certificate to every honest member but member 0. Another member repeats that if
member 0 fetched the certificate in time. Member 30 then keeps submitting one valid batch that spends this inflow. With --control, that
batch spends only its deposit.
"""

from support.seals import *

FORKERS, SPENDER, DEPOSIT = [21, 22, 23, 24], 30, 100_000
# Payers get through while member 0 is among the next aggregators, so the test may need one rotation of all 31.
DURATION_SECONDS, TIMEOUT_SECONDS = 100 if IS_CONTROL else 310, 60


def fork_chain(cluster, payer):
    head, recipients = cluster.open_chain(payer), cluster.honest_members[1:]
    # Member 0 locks a conflicting skip, so that the honest members cannot certify the payment themselves.
    cluster.certify_batch(payer, head, [], [0])
    payment = cluster.certify_batch(payer, head, [[SPENDER, 1], [0, 1]], recipients)
    skip = cluster.certify_batch(payer, payment, [], recipients)
    conflicting_batch = cluster.send_command("sign_batch", payer=payer, batch=head, payments=[[28, 1]])
    cluster.send_command("close_account", sender=payer)
    cluster.send_command("submit_locks", sender=payer, locks=[conflicting_batch])
    time.sleep(2.6)
    require_value(
        cluster.send_command("get_account", member=payer)["reporter_count"] is not None, "the seal is under way"
    )
    cluster.send_command("send_certificate", batch=skip, recipients=recipients)
    require_value(
        wait_until(lambda: cluster.send_command("get_account", member=payer)["reporter_count"] is None, 30),
        "the seal ends",
    )


def reproduce_fault():
    # The settlement interval keeps the automatic checkpoint, by default hourly, out of the test.
    with ByzantineCluster(
        31,
        10,
        ["--block-interval", "3s", "--replicas", "1", "--deposit", str(DEPOSIT), "--settlement-interval", "9999h"],
    ) as cluster:
        head, nodes = cluster.open_chain(SPENDER), cluster.nodes[1:4]
        cluster.send_command("set_endorsing", value=False)
        for fork_count, payer in enumerate(FORKERS, 1):
            fork_chain(cluster, payer)
            time.sleep(0.5)
            if int(get_balance(cluster.nodes[0])["saved_minor"]) < DEPOSIT + fork_count:
                break
        print_log("fork_count:", fork_count)
        require_value(wait_for_payments(nodes, "before", 20), "the honest members pay after the seal")
        batch = cluster.send_command(
            "sign_batch", payer=SPENDER, batch=head, payments=[[28, DEPOSIT + (0 if IS_CONTROL else fork_count)]]
        )
        cluster.send_command(
            "start_submitting_batch", batch=batch, recipients=cluster.honest_members[1:], interval_ms=20
        )
        time.sleep(1)
        if payment_id := find_stalled_payment(nodes, DURATION_SECONDS, TIMEOUT_SECONDS):
            description = f"after {TIMEOUT_SECONDS} s, {payment_id} of three honest payers is {list_payment_statuses(nodes, payment_id)}"
            nodes[0].call_api("POST", "/v1/settlements")
            print_log("saved after an operator requested a checkpoint:", bool(wait_for_payments(nodes, payment_id, 20)))
            return description


run_reproduction(reproduce_fault)
