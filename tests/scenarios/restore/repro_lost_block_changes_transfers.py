# open:
# open: --credit-id
# open: --deposit-id
"""A credit that the ledger confirmed is lost with its disk, if no node had fetched that block.

With --credit-id or --deposit-id, member 3 fetches the block, and is offline during the restore. The id of the lost transfer is then used
with another amount before member 3 returns. One of two confirmed credits is dropped, and the deposit id moves funds twice.
With --control, every member fetches the block.
"""

from support.restore import *

WALLET, AMOUNT, OTHER_AMOUNT = 5000, 700, 1
IS_DEPOSIT = "--deposit-id" in sys.argv
IS_ID_REUSED = IS_DEPOSIT or "--credit-id" in sys.argv


def wait_until_fetched(network: Network, members: range) -> None:
    """Waits until `members` have the latest block. No node reports a credit, so each gets a later deposit."""
    for member in members:
        marker_id = f"marker-{next(network.copy_counter)}"
        require_value(network.credit_wallet(member, 1, marker_id).returncode == 0, "the marker is credited")
        require_value(network.deposit_funds(member, 1, marker_id).returncode == 0, "the marker is deposited")
        balance = int(network.get_account(member)["deposited_minor"])
        require_value(
            wait_until(lambda: get_saved_balance(network.nodes[member]) == balance, 30),
            f"member {member} has the block",
        )


def submit_transfer(network: Network, amount: int) -> bool:
    """Returns whether the ledger confirms a transfer of `amount` to member 0, which always has the same id."""
    return (network.deposit_funds if IS_DEPOSIT else network.credit_wallet)(0, amount, "transfer").returncode == 0


def reproduce_bug() -> str | None:
    with Network(replica_count=1, block_interval="200ms") as network:
        holder = network.nodes[3]
        require_value(network.credit_wallet(0, WALLET, "opening").returncode == 0, "the wallet is credited")
        wait_until_fetched(network, range(4))
        network.set_ledger_link(range(3 if IS_ID_REUSED else 4), IS_CONTROL)
        if IS_ID_REUSED and not IS_CONTROL:
            network.partition_members([0, 1, 2], [3])
        require_value(submit_transfer(network, AMOUNT), "the transfer is confirmed")
        if IS_ID_REUSED or IS_CONTROL:
            wait_until_fetched(network, range(0 if IS_CONTROL else 3, 4))
        holder.kill()
        network.partition_members()
        network.ledger.replace_disk()
        network.set_ledger_link(range(4), True)
        network.require_restore()
        network.ledger.start()
        confirmed_amount = AMOUNT
        if IS_ID_REUSED:
            confirmed_amount += OTHER_AMOUNT * submit_transfer(network, OTHER_AMOUNT)
            wait_until_fetched(network, range(3))
            holder.start()
            network.restore_if_stopped([holder], 0)
        network.wait_for_blocks(2)
        moved_amount = abs(int(network.get_account(0)["wallet_minor"]) - WALLET)
        if moved_amount < confirmed_amount:
            return f"the ledger confirmed transfers of {confirmed_amount}, but they moved {moved_amount}"
        if moved_amount > AMOUNT:
            return f"one id moved both {AMOUNT} and {OTHER_AMOUNT}"
        return None


run_reproduction(reproduce_bug)
