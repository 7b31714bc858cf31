"""A saved payment that spends a deposit of a discarded fork settles, also if its payer is Byzantine.

Member 5 of six is Byzantine. One block executes its deposit, and ends a seal that pays that deposit to member 0. Only member 0 fetches
the block. The ledger loses its disk, and is restored while member 0 is offline. Member 5 then deposits 0.01 with the same id.
Member 0 returns with its intact disk, and the operator restores the ledger again. --control uses a new id for the 0.01.
"""

import os
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "core"))
from coalition import IS_CONTROL, ByzantineCluster, print_log, require_value, run_reproduction, wait_until

DEPOSIT, AMOUNT, PAYER = 100_000, 900_000, 5
OPTIONS = f"--replicas 1 --block-interval 2s --challenge-window 4s --deposit {DEPOSIT}".split()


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


def reproduce_bug():
    with ByzantineCluster(6, 1, OPTIONS) as cluster:
        payee, *others = cluster.nodes
        save_payment_by_seal(cluster)
        payee.kill()
        cluster.ledger.replace_disk()
        for node in others:
            node.start()
        restore_ledger(cluster)
        require_value(cluster.submit_deposit(PAYER, 1, "wire-2" if IS_CONTROL else "wire-1", 20), "0.01 is deposited")
        cluster.partition_members()
        payee.start()
        require_value(wait_until(lambda: cluster.ledger.process.poll() is not None, 20), "the ledger notices the fork")
        restore_ledger(cluster)
        height = cluster.get_height()

        def is_settled():
            for node in cluster.nodes:
                node.call_api("POST", "/v1/settlements")
            return int(cluster.get_account(0)["settled_minor"]) == DEPOSIT + AMOUNT

        if wait_until(is_settled, 40, 1):
            return None
        require_value(cluster.get_height() > height + 12, "the ledger produces blocks")
        print_log("member 0:", payee.get_status().get("waiting_on"), payee.get_status().get("warnings"))
        print_log("payer:", cluster.get_account(PAYER))
        return f"member 0 has settled_minor {cluster.get_account(0)['settled_minor']} instead of {DEPOSIT + AMOUNT}"


run_reproduction(reproduce_bug)
