"""A saved payment must settle while one node of one honest endorser reaches the ledger, also over a thin uplink.

Member 3 of 4 is Byzantine. It pays member 0 in a batch of 256 KiB with a hidden certificate. All honest nodes but one of member 0 stop,
and the payer closes its account. Each of the survivor's requests to the ledger gets 6 kB/s. With --control, it gets 600 kB/s.
"""

from support.seals import *

PAYER, DEPOSIT, AMOUNT = 3, 10**13, 4 * 10**12
OPTIONS = ["--block-interval", "2s", "--closing-window", "70s", "--settlement-interval", "10s"]
BYTES_PER_SECOND = 600_000 if IS_CONTROL else 6_000


def reproduce_fault():
    cluster = ByzantineCluster(4, 1, [*OPTIONS, "--deposit", str(DEPOSIT)])
    survivor = cluster.members[0][0]
    create_ledger_proxy(cluster, [survivor]).request_filter = lambda data: time.sleep(len(data) / BYTES_PER_SECOND)
    with cluster:
        head = cluster.open_chain(PAYER, is_legacy=True)
        cluster.send_command("set_endorsing", value=False)
        # Member 2 locks a conflicting skip, so that the honest members cannot certify the payment themselves.
        cluster.certify_batch(PAYER, head, [], [2])
        payment = cluster.certify_batch(PAYER, head, [[0, AMOUNT]] + [[2, 1]] * 32_767, [0, 1])
        verify_receipt(cluster, cluster.send_command("export_receipt", batch=payment, payee=0))
        wait_for_blocks(cluster, 1)
        for node in cluster.nodes:
            if node is not survivor:
                node.kill()
        cluster.send_command("close_account", sender=PAYER, wait=False)
        require_value(
            wait_until(lambda: cluster.get_account(PAYER)["status"] == "closed", 140, 0.5), "the closing window ends"
        )
        require_value(survivor.process.poll() is None, "the survivor is running")
        if not wait_until(lambda: int(cluster.get_account(0)["settled_minor"]) == DEPOSIT + AMOUNT, 30, 0.5):
            return (
                f"a payment of {AMOUNT} with a valid receipt never settled, and the ledger released "
                f"{cluster.get_account(PAYER)['withdrawn_minor']} of {DEPOSIT} to the payer"
            )


run_reproduction(reproduce_fault)
