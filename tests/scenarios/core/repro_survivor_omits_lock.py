"""A saved payment must settle while one node of one honest endorser reaches the ledger throughout the closing window.

Members 7, 8 and 9 of 10 are Byzantine. Member 9 pays member 0 with a hidden certificate. Member 0 locks two batches each of members 7
and 8, while the other honest members certify a conflicting skip. Then all honest nodes but one of member 0 stop, and the three
accounts close. With --control, the ledger does not get the two certified skips.
"""

import json
import os
import sys

sys.dont_write_bytecode = True
from support.coalition import IS_CONTROL, ByzantineCluster, print_log, require_value, run_reproduction, wait_until

PAYER, ACCOMPLICES, DEPOSIT, AMOUNT = 9, [7, 8], 100_000, 90_000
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


def reproduce_fault():
    with ByzantineCluster(10, 3, OPTIONS) as cluster:
        survivor = cluster.members[0][0]
        heads = {member: cluster.open_chain(member) for member in cluster.byzantine_members}
        cluster.send_command("set_endorsing", value=False)
        skips = {}
        for member in ACCOMPLICES:
            skips[member] = cluster.certify_batch(member, heads[member], [], [1, 2, 3, 4])
            first_batch = cluster.certify_batch(member, heads[member], [[1, 1]], [0])
            cluster.certify_batch(member, first_batch, [[1, 1]], [0])
        # Member 6 locks a conflicting skip, so that the honest members cannot certify the payment themselves.
        cluster.certify_batch(PAYER, heads[PAYER], [], [6])
        payment = cluster.certify_batch(PAYER, heads[PAYER], [[0, AMOUNT]], [0, 1, 2, 3])
        receipt_path = os.path.join(cluster.root_directory, "receipt.json")
        with open(receipt_path, "w") as receipt_file:
            json.dump(cluster.send_command("export_receipt", batch=payment, payee=0), receipt_file)
        result = cluster.run_command(
            "receipt", "verify", receipt_path, "--genesis", os.path.join(cluster.root_directory, "net", "genesis.json")
        )
        require_value(result.returncode == 0, f"the receipt verifies: {result.stderr}")
        print_log("kupari receipt verify:", " ".join(result.stdout.split()))
        cluster.wait_for_next_block()
        cluster.wait_for_next_block()
        for node in cluster.nodes:
            if node is not survivor:
                node.kill()
        cluster.wait_for_next_block()
        for member in cluster.byzantine_members:
            cluster.send_command("close_account", sender=member, wait=False)
        for member in [] if IS_CONTROL else ACCOMPLICES:
            cluster.send_command("submit_checkpoint", sender=member, batch=skips[member], wait=False)
        require_value(
            wait_until(lambda: cluster.get_account(PAYER)["status"] == "closed", 120, 0.5), "the closing window ends"
        )
        require_value(survivor.process.poll() is None, "the survivor is running")
        print_log(
            "survivor:",
            json.dumps(
                {name: survivor.get_status().get(name) for name in ("waiting_on", "settlement_stall", "warnings")}
            ),
        )
        if wait_until(lambda: int(cluster.get_account(0)["settled_minor"]) == DEPOSIT + AMOUNT, 20, 0.5):
            return None
        cluster.run_command("settle", "--config", survivor.config_file, "--timeout", "5s")
        for node in cluster.nodes:
            node.start()
        require_value(
            cluster.wait_until_ready(cluster.members[0], 60), "member 0 is ready after all honest nodes have returned"
        )
        with open(receipt_path) as receipt_file:
            response = survivor.call_api("POST", "/v1/receipts", json.load(receipt_file), 20)
        print_log("POST /v1/receipts:", response.status, response.body)
        survivor.call_api("POST", "/v1/settlements")
        if wait_until(lambda: int(cluster.get_account(0)["settled_minor"]) == DEPOSIT + AMOUNT, 15, 0.5):
            return None
        return (
            f"a payment of {AMOUNT} with a valid receipt never settled: the payee has {cluster.get_account(0)['settled_minor']} instead of "
            f"{DEPOSIT + AMOUNT}, and the ledger released {cluster.get_account(PAYER)['withdrawn_minor']} of {DEPOSIT} to the payer"
        )


run_reproduction(reproduce_fault)
