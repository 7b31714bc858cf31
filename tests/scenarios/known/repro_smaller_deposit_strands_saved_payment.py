"""A saved payment that spends a discarded deposit settles, although its payer has since deposited 0.01 from the same wallet.

Members 1 and 2 are backed up, and member 3 is offline. Member 0 deposits its whole wallet and pays its balance to member 3. The
ledger and members 1 and 2 are restored while member 0 is offline. Member 0 deposits 0.01 with a new id from a machine without its
data, returns with intact disks, and the ledger repeats the restore. --control omits the 0.01.
"""

from support.restore import *

AMOUNT = 500_000


def reproduce_bug() -> str | None:
    with Network(replica_count=1) as network:
        nodes = network.nodes
        require_value(network.credit_wallet(0, AMOUNT, "credit-1").returncode == 0, "the credit succeeds")
        network.wait_for_blocks(3)
        backup_directories = {member: create_backup(network, nodes[member]) for member in (1, 2)}
        nodes[3].kill()
        require_value(network.deposit_funds(0, AMOUNT, "deposit-1").returncode == 0, "the deposit succeeds")
        submit_saved_payment(nodes[0], "spends-deposit", 3, OPENING_DEPOSIT + AMOUNT)
        for node in nodes:
            node.kill()
        network.ledger.replace_disk()
        for member, backup_directory in backup_directories.items():
            nodes[member].replace_disk()
            restore_node(network, nodes[member], backup_directory)
        for node in nodes[1:]:
            node.start()
        network.require_restore()
        network.ledger.start()
        network.wait_for_blocks(12)
        if not IS_CONTROL:
            config_file = set_data_directory(nodes[0].config_file, nodes[0].config_file + ".office", "office-data")
            network.require_command("deposit", "--config", config_file, "--amount", "0.01", "--id", "deposit-2")
        nodes[0].start()
        require_value(wait_until(lambda: has_exited(network.ledger), 15), "member 0 stops the ledger")
        network.ledger.kill()
        network.ledger.start()
        network.get_accounts(timeout=40)
        if wait_for_settlement(nodes, lambda: list_account_values(network, "settled_minor")[3] > OPENING_DEPOSIT, 25):
            return None
        print("settlement_stall:", [node.get_status().get("settlement_stall") for node in nodes])
        print("waiting_on:", [node.get_status().get("waiting_on") for node in nodes])
        return (
            f"the saved payment does not settle: settled_minor is {list_account_values(network, 'settled_minor')}, "
            f"although wallet_minor is {list_account_values(network, 'wallet_minor')}"
        )


run_reproduction(reproduce_bug)
