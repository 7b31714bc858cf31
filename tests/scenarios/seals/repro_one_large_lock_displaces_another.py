"""A saved payment must settle while one node of one honest endorser reaches the ledger throughout the closing window.

Members 5 and 6 of 7 are Byzantine. Member 6 pays member 0 in a large chain with a hidden certificate. Member 0 locks a smaller chain of
member 5, which also exceeds its share of the seal lane, while other members certify a conflicting skip. All honest nodes but one of member 0
stop, and both accounts close. The survivor's link to the ledger has 100 Mbit/s. With --control, the chain of member 5 has two payments.
"""

from support.seals import *

PAYER, ACCOMPLICE, DEPOSIT, AMOUNT = 6, 5, 10**13, 4 * 10**12
OPTIONS = [
    "--block-interval",
    "1s",
    "--closing-window",
    "60s",
    "--settlement-interval",
    "10s",
    "--deposit",
    str(DEPOSIT),
]
UPLINK_BYTES_PER_SECOND = 100e6 / 8


def reproduce_fault():
    cluster = ByzantineCluster(7, 2, OPTIONS)
    survivor = cluster.members[0][0]
    create_ledger_proxy(cluster, [survivor]).request_filter = lambda data: time.sleep(
        len(data) / UPLINK_BYTES_PER_SECOND
    )
    with cluster:
        heads = {member: cluster.open_chain(member, is_legacy=True) for member in cluster.byzantine_members}
        cluster.send_command("set_endorsing", value=False)
        skip, head = cluster.certify_batch(ACCOMPLICE, heads[ACCOMPLICE], [], [1, 2, 3]), heads[ACCOMPLICE]
        for _ in range(2):
            head = cluster.certify_batch(
                ACCOMPLICE, head, [[PAYER, AMOUNT]] + [[PAYER, 1]] * (0 if IS_CONTROL else 19_000), [0]
            )
        # Member 4 locks a conflicting skip, so that the honest members cannot certify the payment themselves.
        cluster.certify_batch(PAYER, heads[PAYER], [], [4])
        payment = cluster.certify_batch(PAYER, heads[PAYER], [[0, AMOUNT]] + [[ACCOMPLICE, 1]] * 32_767, [0, 1, 2])
        cluster.certify_batch(PAYER, payment, [[ACCOMPLICE, AMOUNT]] + [[ACCOMPLICE, 1]] * 32_767, [0, 1, 2])
        verify_receipt(cluster, cluster.send_command("export_receipt", batch=payment, payee=0))
        wait_for_blocks(cluster, 2)
        for node in cluster.nodes:
            if node is not survivor:
                node.kill()
        wait_for_blocks(cluster, 3)
        for member in cluster.byzantine_members:
            cluster.send_command("close_account", sender=member, wait=False)
        cluster.send_command("submit_checkpoint", sender=ACCOMPLICE, batch=skip, wait=False)
        require_value(
            wait_until(lambda: cluster.get_account(PAYER)["status"] == "closed", 120, 0.5), "the closing window ends"
        )
        require_value(survivor.process.poll() is None, "the survivor is running")
        print_log("survivor:", {name: survivor.get_status().get(name) for name in ("settlement_stall", "warnings")})
        if not wait_until(lambda: int(cluster.get_account(0)["settled_minor"]) == DEPOSIT + AMOUNT, 20, 0.5):
            return (
                f"a payment of {AMOUNT} with a valid receipt never settled: the payee has {cluster.get_account(0)['settled_minor']}, "
                f"and the ledger released {cluster.get_account(PAYER)['withdrawn_minor']} of {DEPOSIT} to the payer"
            )


run_reproduction(reproduce_fault)
