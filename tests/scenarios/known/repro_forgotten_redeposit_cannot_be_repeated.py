"""A discarded fork's deposit that `--forget-ids` drops can be repeated with its id, and the payment that spent it settles.

Members 1 and 2 are backed up, and member 3 is offline. Member 0 withdraws its balance, deposits it again, and pays it to
member 3. Then 1,024 credits follow. The ledger and members 1 and 2 lose their disks, and are restored while member 0 is
offline. Member 0 returns, the operator restores the ledger with --forget-ids, and member 0 repeats its deposit.
With --control, only 1,023 credits follow, so the fork's view still has the deposit.
"""

from support.restore import *

CREDIT_COUNT = 1023 if IS_CONTROL else 1024


def reproduce_bug():
    with Network(replica_count=1) as network:
        leaders = [network.find_leader(member) for member in range(4)]
        network.wait_for_blocks(2)
        backup_directories = {member: create_backup(network, leaders[member]) for member in (1, 2)}
        kill_member(network, 3)
        submit_saved_payment(leaders[0], "withdrawal", "ledger", OPENING_DEPOSIT)
        require_value(
            wait_for_settlement(leaders, lambda: list_account_values(network, "wallet_minor")[0], 20),
            "the withdrawal reaches the wallet",
        )
        require_value(network.deposit_funds(0, OPENING_DEPOSIT, "deposit-1").returncode == 0, "the deposit succeeds")
        submit_saved_payment(leaders[0], "spends-deposit", 3, OPENING_DEPOSIT)
        with ThreadPoolExecutor(32) as executor:
            results = executor.map(lambda index: network.credit_wallet(1, 1, f"credit-{index}"), range(CREDIT_COUNT))
            errors = [result.stderr for result in results if result.returncode != 0]
            require_value(not errors, f"every credit succeeds, got {errors[:1]}")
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
        network.require_restore("--forget-ids")
        network.ledger.start()
        result = network.deposit_funds(0, OPENING_DEPOSIT, "deposit-1")
        if result.returncode != 0:
            return f"the repeated deposit fails: {result.stderr.strip()}"
        expected = [0, OPENING_DEPOSIT, OPENING_DEPOSIT, 2 * OPENING_DEPOSIT]
        if wait_for_settlement(leaders, lambda: list_account_values(network, "settled_minor") == expected, 12):
            return None
        print("saved_minor:", [get_saved_balance(node) for node in leaders])
        print("/readyz:", [node.call_api("GET", "/readyz").body.get("detail", "ready") for node in leaders])
        print(
            "settle --config of member 0:", network.run_member_command(leaders[0], "settle", timeout=5).stderr.strip()
        )
        print("repeated deposit:", network.deposit_funds(0, OPENING_DEPOSIT, "deposit-1", timeout=5).stderr.strip())
        return (
            f"settled_minor is {list_account_values(network, 'settled_minor')}, expected {expected}; "
            f"wallet_minor is {list_account_values(network, 'wallet_minor')}"
        )


run_reproduction(reproduce_bug)
