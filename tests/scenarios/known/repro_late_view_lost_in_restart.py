"""A deposit of a discarded fork survives if the ledger restarts right after a node has presented it.

Of seven members, 5 and 6 are offline during a restore. Both hold blocks that it misses, and only member 6 holds that of its deposit.
Member 5 returns, and the ledger repeats the restore. Member 6 returns, and the ledger is restarted before its next block.
--control restarts it two blocks later.
"""

from support.restore import *

AMOUNT = 700


def reproduce_bug() -> str | None:
    with Network(7, 1, "3s", challenge_window="6s") as network:
        first_holder, depositor = network.nodes[5:]
        require_value(network.credit_wallet(6, AMOUNT, "credit-1").returncode == 0, "the credit succeeds")
        network.wait_for_blocks(1)
        network.set_ledger_link(range(5), False)
        network.wait_for_blocks(2)
        first_holder.kill()
        require_value(network.deposit_funds(6, AMOUNT, "deposit-1").returncode == 0, "the deposit succeeds")
        require_value(
            wait_until(lambda: get_saved_balance(depositor) > OPENING_DEPOSIT, 15), "member 6 has the deposit"
        )
        depositor.kill()
        network.ledger.replace_disk()
        network.set_ledger_link(range(5), True)
        network.require_restore()
        network.ledger.start()
        network.wait_for_blocks(2)
        first_holder.start()
        require_value(wait_until(lambda: has_exited(network.ledger), 20), "member 5 stops the ledger")
        network.ledger.kill()
        network.ledger.start()
        network.get_accounts(timeout=40)
        network.wait_for_blocks(1)
        height = network.get_accounts()["height"]
        depositor.start()
        require_value(
            wait_until(lambda: depositor.get_node_status().get("ledger_height", 0) >= height, 20, 0.02),
            "member 6 follows the restored ledger",
        )
        if IS_CONTROL:
            network.wait_for_blocks(2)
        network.ledger.process.terminate()
        network.ledger.process.wait()
        network.ledger.kill()
        network.ledger.start()
        network.wait_for_blocks(5)
        account = network.get_account(6)
        if int(account["deposited_minor"]) == OPENING_DEPOSIT + AMOUNT:
            return None
        return (
            f"the confirmed deposit is lost: {account}, reverted: {list_events(depositor, 'account.deposit_reverted')}"
        )


run_reproduction(reproduce_bug)
