# fixed:
# fixed: --settled --no-cut
"""A payment that a seal has saved survives a ledger restore, also if its payer is Byzantine.

Member 5 of six is Byzantine. A seal executes its payment to member 0, which is cut off from the other members and is the
only one to fetch that block. The ledger loses its disk and is restored from that block, and member 0 goes offline. Member 5
gives the repeated seal another batch with the same outflow, which pays member 1. Then member 0 returns with its intact disk.

With --settled, the payment has settled before the ledger's loss. --control omits the other batch.
With --no-cut, no node has a stored cut for the restore, as after an upgrade.
"""

import pathlib
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from support.coalition import IS_CONTROL, ByzantineCluster, print_log, require_value, run_reproduction, wait_until

IS_SETTLED = "--settled" in sys.argv
DEPOSIT, AMOUNT, PAYER = 100_000, 50_000, 5
LATER_AMOUNT = AMOUNT if IS_SETTLED else 0
OPTIONS = f"--replicas 1 --block-interval 2s --challenge-window 6s --deposit {DEPOSIT}".split()


def get_balance(node, name):
    return int(node.call_api("GET", "/v1/balance").body.get(f"{name}_minor", -1))


def get_payer_account(cluster):
    return cluster.send_command("get_account", member=PAYER)


def save_payment_by_seal(cluster, skip):
    payee, *others = cluster.nodes
    cluster.partition_members([0], [1, 2, 3, 4])
    batch = cluster.certify_batch(PAYER, skip, [[0, AMOUNT]], [0])  # Two endorsements are no quorum.
    cluster.send_command("send_remittances", batch=batch)
    cluster.send_command("request_seal", sender=PAYER)
    time.sleep(1)  # Half a block, in which the members submit their reports.
    for node in others:
        node.kill()
    name = "settled" if IS_SETTLED else "saved"
    require_value(
        wait_until(lambda: get_balance(payee, name) == DEPOSIT + AMOUNT, 20), f"the payment to member 0 is {name}"
    )


def restore_ledger(cluster):
    cluster.ledger.replace_both_copies()
    for node in cluster.nodes:
        if "--no-cut" in sys.argv:
            pathlib.Path(node.data_directory, "ledger-cut").unlink(missing_ok=True)
        node.start()
    command = [cluster.binary, "ledger", "restore", "--config", cluster.ledger.config_file]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    require_value(result.returncode == 0, f"ledger restore: {result.stderr[-300:]}")
    print_log(result.stdout.strip())


def reproduce_bug():
    with ByzantineCluster(6, 1, OPTIONS) as cluster:
        payee, *others = cluster.nodes
        skip = cluster.open_chain(PAYER)
        require_value(others[1].submit_payment("first", "member-3", 1, wait=15).status == 201, "a payment is saved")
        cluster.send_command("submit_checkpoint", sender=PAYER, batch=skip)
        save_payment_by_seal(cluster, skip)
        print_log("member 0 before the restore:", payee.call_api("GET", "/v1/payments").body["data"])
        restore_ledger(cluster)
        payee.kill()
        if LATER_AMOUNT:
            require_value(
                wait_until(lambda: others[2].submit_payment("later", "member-0", LATER_AMOUNT, 2).status == 201, 30),
                "member 3 pays member 0",
            )
        cluster.ledger.start()
        require_value(wait_until(lambda: cluster.ledger.call_api("GET", "/livez").status == 200, 20), "ledger starts")
        require_value(wait_until(lambda: get_payer_account(cluster)["accepted_index"], 30, 0.5), "a cut is accepted")
        if not IS_CONTROL:
            replacement = cluster.send_command("sign_batch", payer=PAYER, batch=skip, payments=[[1, AMOUNT]])
            cluster.send_command("submit_locks", sender=PAYER, batch=skip, locks=[replacement])
        has_ended = wait_until(lambda: get_payer_account(cluster)["reporter_count"] is None, 12, 0.5)
        print_log("the repeated seal has ended without member 0:", bool(has_ended))
        cluster.partition_members()
        payee.start()
        expected = DEPOSIT + AMOUNT + LATER_AMOUNT
        height = cluster.get_height()

        def is_settled():
            for node in cluster.nodes:
                node.call_api("POST", "/v1/settlements")
            return cluster.get_height() > height + 8 and int(cluster.get_account(0)["settled_minor"]) == expected

        if wait_until(is_settled, 35, 1):
            return None
        accounts = cluster.ledger.call_api("GET", "/v1/accounts").body["data"]
        for node in payee, others[0]:
            print_log(node.name, "exit code", node.process.poll(), node.call_api("GET", "/v1/balance").body)
            print_log(node.name, node.get_status().get("waiting_on"), node.get_status().get("warnings"))
        require_value(cluster.get_height() > height + 8, "the ledger produces blocks")
        return (
            f"member 0 has settled_minor {accounts[0]['settled_minor']} instead of {expected}. All settled_minor are "
            f"{[account['settled_minor'] for account in accounts]}, and the payer's bond_minor is {accounts[PAYER]['bond_minor']}"
        )


run_reproduction(reproduce_bug)
