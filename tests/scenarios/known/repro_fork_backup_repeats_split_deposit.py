# fixed:
# fixed: --pending-part
"""A deposit id moves funds once, although the ledger's backup is from a discarded fork that split that deposit again later.

The ledger starts from an old copy, and confirms `deposit-1` of the whole wallet. The restore splits it, because `deposit-2` has taken
4000.00 from that wallet. The operator backs up the restored ledger, and a credit of 1.00 then splits the pending remainder again. Only
member 3 has fetched that chain when the ledger starts from an earlier copy, which the other members follow. The operator restores it
from the latest backup. With --control, that backup is taken after the credit.

With --pending-part, there is no second split. The old copy settles a withdrawal that funds a part of `deposit-1`, so that part is pending in
the backup. Member 3 repeats `deposit-1` on the winning chain. With --control too, the last restore keeps that chain's own directory.
"""

import os
import sys

from support.restore import *

AMOUNT, OTHER_AMOUNT, CREDIT_AMOUNT = 500_000, 400_000, 100
HAS_PENDING_PART = "--pending-part" in sys.argv


def require_success(result: subprocess.CompletedProcess) -> None:
    require_value(result.returncode == 0, f"the command succeeds, got {result.stderr}")


def wait_for_next_block(network: Network, nodes: list[Server]) -> None:
    """Waits until each of `nodes` has fetched a block above the ledger's current height."""
    height = network.get_accounts()["height"]
    require_value(
        wait_until(lambda: all(node.get_node_status().get("ledger_height", 0) > height + 1 for node in nodes), 20),
        f"nodes {[node.name for node in nodes]} fetch block {height + 2}",
    )


def reproduce_bug() -> str | None:
    with Network(replica_count=1) as network:
        *other_nodes, depositor = network.nodes
        require_success(network.credit_wallet(3, OTHER_AMOUNT if HAS_PENDING_PART else AMOUNT, "credit-1"))
        config_file = set_data_directory(depositor.config_file, depositor.config_file + ".office", "office-data")
        options = ["--config", config_file, "--ledger-url", network.ledger_url, "--timeout", "20s"]
        if HAS_PENDING_PART:
            # A node's first watcher pass submits a checkpoint, which must not contain the withdrawal.
            network.wait_for_blocks(10)
            submit_saved_payment(depositor, "withdrawal", "ledger", AMOUNT - OTHER_AMOUNT)
            os.rename(network.copy_disks(3)[0], pathlib.Path(config_file).with_name("office-data"))
        first_backup_directory = network.back_up_ledger()
        require_success(network.deposit_funds(3, OTHER_AMOUNT, "deposit-2"))
        wait_for_next_block(network, network.nodes)
        network.set_ledger_link(range(4), False)
        second_backup_directory = network.back_up_ledger()
        network.ledger.replace_disk(first_backup_directory)
        network.ledger.start()
        if HAS_PENDING_PART:
            network.require_command("settle", *options)
            network.wait_for_blocks(3)
        network.require_command("deposit", *options, "--amount", format_amount(AMOUNT), "--id", "deposit-1")
        network.ledger.kill()
        network.set_ledger_link(range(4), True)
        network.require_restore()

        network.set_ledger_link(range(3), False)
        network.partition_members([3], [0, 1, 2])
        latest_backup_directory = network.back_up_ledger()
        if not HAS_PENDING_PART:
            require_success(network.credit_wallet(3, CREDIT_AMOUNT, "credit-2"))
        wait_for_next_block(network, [depositor])
        if IS_CONTROL:
            latest_backup_directory = network.back_up_ledger()
        depositor.kill()

        network.ledger.replace_disk(second_backup_directory)
        network.partition_members()
        network.set_ledger_link(range(3), True)
        network.ledger.start()
        if HAS_PENDING_PART:
            require_success(network.credit_wallet(3, AMOUNT, "credit-2"))
            network.require_command("deposit", *options, "--amount", format_amount(AMOUNT), "--id", "deposit-1")
        wait_for_next_block(network, other_nodes)
        if HAS_PENDING_PART and IS_CONTROL:
            latest_backup_directory = network.back_up_ledger()
        network.ledger.replace_disk(latest_backup_directory)
        depositor.start()
        network.require_restore()
        network.ledger.start()
        require_success(network.credit_wallet(3, 4 * AMOUNT, "credit-3"))
        wait_for_next_block(network, network.nodes)
        deposited, expected = int(network.get_account(3)["deposited_minor"]), OPENING_DEPOSIT + AMOUNT + OTHER_AMOUNT
        return None if deposited == expected else f"deposited_minor is {deposited}, expected {expected}"


run_reproduction(reproduce_bug)
