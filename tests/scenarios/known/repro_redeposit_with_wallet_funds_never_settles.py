"""A saved payment that spends a deposit of a withdrawal and other wallet funds settles after a ledger restore.

Member 0 has 1.00 in its wallet. Members 1 and 2 are backed up, and member 3 is offline. Member 0 withdraws its balance,
deposits its whole wallet, and pays that to member 3. The ledger and members 1 and 2 lose their disks, and are restored while
member 0 is offline. Member 0 returns with intact disks, and the operator restores the ledger again.
With --control, the wallet is deposited in two parts: the 1.00 and the withdrawal.
"""

from support.restore import *

CREDIT = 100
WALLET = OPENING_DEPOSIT + CREDIT


def reproduce_bug():
    with Network(replica_count=1) as network:
        leaders = [network.find_leader(member) for member in range(4)]
        require_value(network.credit_wallet(0, CREDIT, "credit-1").returncode == 0, "the credit succeeds")
        network.wait_for_blocks(2)
        backup_directories = {member: create_backup(network, leaders[member]) for member in (1, 2)}
        kill_member(network, 3)
        submit_saved_payment(leaders[0], "withdrawal", "ledger", OPENING_DEPOSIT)
        require_value(
            wait_for_settlement(leaders, lambda: list_account_values(network, "wallet_minor")[0] == WALLET, 20),
            "the withdrawal reaches the wallet",
        )
        for index, amount in enumerate([CREDIT, OPENING_DEPOSIT] if IS_CONTROL else [WALLET]):
            require_value(network.deposit_funds(0, amount, f"deposit-{index}").returncode == 0, "the deposit succeeds")
        submit_saved_payment(leaders[0], "spends-deposit", 3, WALLET)
        for member in range(3):
            kill_member(network, member)
        network.ledger.replace_disk()
        for member, backup_directory in backup_directories.items():
            for node in network.members[member]:
                node.replace_disk()
                restore_node(network, node, backup_directory)
        for node in network.nodes:
            if node.member != 0:
                node.start()
        network.require_restore()
        network.ledger.start()
        network.wait_for_blocks(12)
        for node in network.members[0]:
            node.start()
        require_value(wait_until(lambda: has_exited(network.ledger), 15), "member 0 stops the ledger")
        network.ledger.kill()
        network.require_restore()
        network.ledger.start()
        expected = [0, OPENING_DEPOSIT, OPENING_DEPOSIT, OPENING_DEPOSIT + WALLET]
        if wait_for_settlement(leaders, lambda: list_account_values(network, "settled_minor") == expected, 20):
            return None
        print("saved_minor:", [get_saved_balance(node) for node in leaders])
        print("/readyz:", [node.call_api("GET", "/readyz").body.get("detail", "ready") for node in leaders])
        print(
            "settle --config of member 0:", network.run_member_command(leaders[0], "settle", timeout=5).stderr.strip()
        )
        print("repeated deposit:", network.deposit_funds(0, WALLET, "deposit-0", timeout=5).stderr.strip())
        return (
            f"settled_minor is {list_account_values(network, 'settled_minor')}, expected {expected}; "
            f"wallet_minor is {list_account_values(network, 'wallet_minor')}"
        )


run_reproduction(reproduce_bug)
