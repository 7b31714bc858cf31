# fixed:
"""After `kupari ledger restore`, a valid receipt names another statement and time than both parties' statements.

The restore uses a backup of the ledger that precedes the settlement. --control uses one that follows it.
"""

import json
import shutil
import time

from support.founded_network import IS_CONTROL, Network, print_log, require_value, run_reproduction, wait_until


def settle_payment(network, payment_id):
    payer = network[0]
    payer.require_payment(payment_id, "m1", 100)

    def get_settled_payment():
        network.run_command("settle", "--config", payer.nodes[0].config_file, "--timeout", "5s")
        _, payment = payer.nodes[0].get_payment(payment_id)
        return payment.get("status") == "settled" and payment

    return require_value(wait_until(get_settled_payment, 60, 1), f"{payment_id} settles")


def create_ledger_backup(network):
    network.mirror.stop()
    shutil.copytree(network.mirror.data_directory, network.directory / "ledger-backup")
    network.mirror.start()


def verify_settled_receipt(network, sequence):
    """Returns the settlement that a receipt proves, or None if the node exports no valid receipt."""
    status, receipt = network[1].nodes[0].call_api("GET", f"/v1/receipts/m0/{sequence}?settled=true", timeout=20)
    if status != 200:
        return None
    receipt_file = network.directory / "receipt.json"
    receipt_file.write_text(json.dumps(receipt))
    result = network.run_command("receipt", "verify", receipt_file, "--genesis", network.genesis_file)
    return (receipt["settlement"]["statement"], receipt["settlement"]["settled_at"]) if result.returncode == 0 else None


def reproduce_bug():
    with Network() as network:
        settle_payment(network, "first")
        if not IS_CONTROL:
            create_ledger_backup(network)
        payment = settle_payment(network, "invoice")
        settle_payment(network, "later")
        if IS_CONTROL:
            create_ledger_backup(network)
        expected = (payment["statement"], payment["settled_at"])
        require_value(
            verify_settled_receipt(network, payment["sequence"]) == expected, "the first receipt matches the statement"
        )
        time.sleep(2)

        network.ledger.wipe()
        network.mirror.wipe()
        network[0].require_payment("during-outage", "m1", 100)
        shutil.copytree(network.directory / "ledger-backup", network.ledger.data_directory)
        network.mirror.start()
        print_log(
            network.require_command("ledger", "restore", "--config", network.ledger.directory / "config.toml").strip()
        )
        network.ledger.start()
        settle_payment(network, "after-restore")

        _, payment = network[0].nodes[0].get_payment("invoice")
        require_value((payment["statement"], payment["settled_at"]) == expected, "the payer keeps its statement")
        proven = verify_settled_receipt(network, payment["sequence"])
        print_log("statement:", expected, "receipt:", proven)
        if proven not in (None, expected):
            return f"the payment settled in statement {expected}, but a valid receipt proves {proven}"
        _, payment = network[0].nodes[0].get_payment("during-outage")
        expected = (payment["statement"], payment["settled_at"])
        if not wait_until(lambda: verify_settled_receipt(network, payment["sequence"]) == expected, 20, 0.5):
            return f"no receipt proves the first settlement after the restore, {expected}"
        return None


run_reproduction(reproduce_bug)
