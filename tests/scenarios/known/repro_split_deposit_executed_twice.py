"""A deposit id moves funds once, although a discarded fork had split that deposit.

The ledger starts from an old copy, and confirms `deposit-1` of the whole wallet. The restore splits it, because `deposit-2` has taken
0.10 from that wallet. Only member 3 fetches the restored chain, and it is offline during a second restore. After a credit, it repeats
`deposit-1` with the same id and amount, and then its node returns. With --control, the wallet funds both deposits, so there is no split.
"""

from support.restore import *

AMOUNT, SMALL_AMOUNT = 500_000, 10


def require_success(result: subprocess.CompletedProcess) -> None:
    require_value(result.returncode == 0, f"the command succeeds, got {result.stderr}")


def reproduce_bug() -> str | None:
    with Network(replica_count=1) as network:
        depositor = network.nodes[3]
        require_success(network.credit_wallet(3, AMOUNT + SMALL_AMOUNT * IS_CONTROL, "credit-1"))
        backup_directory = network.back_up_ledger()
        require_success(network.deposit_funds(3, SMALL_AMOUNT, "deposit-2"))
        network.wait_for_blocks(6)
        network.set_ledger_link(range(4), False)
        network.ledger.replace_disk(backup_directory)
        network.ledger.start()
        config_file = set_data_directory(depositor.config_file, depositor.config_file + ".office", "office-data")
        options = ["--config", config_file, "--ledger-url", network.ledger_url, "--timeout", "20s"]
        network.require_command("deposit", *options, "--amount", format_amount(AMOUNT), "--id", "deposit-1")
        network.ledger.kill()
        network.set_ledger_link(range(4), True)
        network.require_restore()
        network.set_ledger_link(range(3), False)
        network.partition_members([3], [0, 1, 2])
        network.ledger.start()
        height = network.get_accounts()["height"]
        require_value(
            wait_until(lambda: depositor.get_node_status().get("ledger_height", 0) > height, 15),
            "member 3 fetches a block",
        )
        depositor.kill()
        network.ledger.replace_disk(backup_directory)
        network.partition_members()
        network.set_ledger_link(range(3), True)
        network.require_restore()
        network.ledger.start()
        require_success(network.credit_wallet(3, 4 * AMOUNT, "credit-2"))
        network.require_command("deposit", *options, "--amount", format_amount(AMOUNT), "--id", "deposit-1")
        network.wait_for_blocks(6)
        depositor.start()
        network.restore_if_stopped([depositor])
        network.wait_for_blocks(4)
        deposited, expected = int(network.get_account(3)["deposited_minor"]), OPENING_DEPOSIT + AMOUNT + SMALL_AMOUNT
        if deposited == expected:
            return None
        return f"deposited_minor is {deposited}, expected {expected}"


run_reproduction(reproduce_bug)
