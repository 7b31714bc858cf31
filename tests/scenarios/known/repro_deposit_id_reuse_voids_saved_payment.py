# fixed:
# fixed: --spend-wallet
# open: --spend-wallet --late-payee
"""A saved payment that spends a deposit of a discarded fork settles, also if its payer is Byzantine.

Member 5 of six is Byzantine. One block executes its deposit, and ends a seal that pays that deposit to member 0. Only member 0 fetches
the block. The ledger loses its disk, and is restored while member 0 is offline. Member 5 then deposits 0.01 with the same id.
Member 0 returns with its intact disk, and the operator restores the ledger again. --control uses a new id for the 0.01.

With --spend-wallet, member 5 instead deposits its whole wallet with a new id, and gives the repeated seal a batch that pays all of its
funds to member 1. With --late-payee too, member 0 returns only after the closing window has ended that seal.
"""

import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
from support.coalition import IS_CONTROL, ByzantineCluster, print_log, require_value, run_reproduction, wait_until

DEPOSIT, AMOUNT, PAYER = 100_000, 900_000, 5
OPTIONS = f"--replicas 1 --block-interval 2s --challenge-window 4s --deposit {DEPOSIT}".split()
IS_PAYEE_LATE = "--late-payee" in sys.argv


def restore_ledger(cluster):
    cluster.ledger.kill()
    command = [cluster.binary, "ledger", "restore", "--config", cluster.ledger.config_file]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    require_value(result.returncode == 0, f"ledger restore: {result.stderr[-300:]}")
    print_log(" / ".join(result.stdout.splitlines()))
    cluster.ledger.start()
    require_value(wait_until(lambda: cluster.ledger.call_api("GET", "/livez").status == 200, 20), "the ledger starts")


def save_payment_by_seal(cluster):
    payee, *others = cluster.nodes
    skip = cluster.open_chain(PAYER)
    cluster.send_command("submit_checkpoint", sender=PAYER, batch=skip)
    cluster.partition_members([0], [1, 2, 3, 4])
    batch = cluster.send_command("sign_batch", payer=PAYER, batch=skip, payments=[[0, AMOUNT]])
    cluster.send_command("request_seal", sender=PAYER)
    depositor = threading.Thread(target=cluster.submit_deposit, args=(PAYER, AMOUNT, "wire-1", 10))
    depositor.start()
    cluster.send_command("submit_locks", sender=PAYER, batch=skip, locks=[batch], wait=False)
    time.sleep(1)  # Half a block, in which the members submit their reports.
    for node in others:
        node.kill()
    depositor.join()
    require_value(
        wait_until(lambda: payee.call_api("GET", "/v1/balance").body.get("saved_minor") == str(DEPOSIT + AMOUNT), 10),
        "the payment is in the saved balance of member 0",
    )
    return skip


def spend_wallet(cluster: ByzantineCluster, skip: int) -> None:
    wallet = int(cluster.get_account(PAYER)["wallet_minor"])
    require_value(cluster.submit_deposit(PAYER, wallet, "wire-2", 20), "the whole wallet is deposited")
    batch = cluster.send_command("sign_batch", payer=PAYER, batch=skip, payments=[[1, DEPOSIT + wallet]])
    cluster.send_command("submit_locks", sender=PAYER, batch=skip, locks=[batch])

    def has_seal_ended() -> bool:
        return cluster.send_command("get_account", member=PAYER)["reporter_count"] is None

    if IS_PAYEE_LATE:
        require_value(wait_until(has_seal_ended, 60, 0.5), "the closing window ends the repeated seal")


def reproduce_bug():
    with ByzantineCluster(6, 1, OPTIONS + ["--closing-window", "20s"] * IS_PAYEE_LATE) as cluster:
        payee, *others = cluster.nodes
        skip = save_payment_by_seal(cluster)
        payee.kill()
        cluster.ledger.replace_disk()
        for node in others:
            node.start()
        restore_ledger(cluster)
        if "--spend-wallet" in sys.argv:
            spend_wallet(cluster, skip)
        else:
            deposit_id = "wire-2" if IS_CONTROL else "wire-1"
            require_value(cluster.submit_deposit(PAYER, 1, deposit_id, 20), "0.01 is deposited")
        cluster.partition_members()
        payee.start()
        require_value(wait_until(lambda: cluster.ledger.process.poll() is not None, 20), "the ledger notices the fork")
        restore_ledger(cluster)
        height = cluster.get_height()

        def is_settled():
            for node in cluster.nodes:
                node.call_api("POST", "/v1/settlements")
            return int(cluster.get_account(0)["settled_minor"]) == DEPOSIT + AMOUNT

        def is_spent_twice() -> bool:
            return int(cluster.get_account(1)["settled_minor"]) > DEPOSIT

        if wait_until(lambda: is_settled() or is_spent_twice(), 40, 1) and is_settled():
            return None
        require_value(is_spent_twice() or cluster.get_height() > height + 12, "the ledger produces blocks")
        print_log("member 0:", payee.get_status().get("waiting_on"), payee.get_status().get("warnings"))
        print_log("payer:", cluster.get_account(PAYER))
        return f"member 0 has settled_minor {cluster.get_account(0)['settled_minor']} instead of {DEPOSIT + AMOUNT}"


run_reproduction(reproduce_bug)
