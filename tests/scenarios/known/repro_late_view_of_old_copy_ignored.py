"""A deposit of a discarded fork is executed again, also if that fork began with a start from an old copy.

Of seven members, 5 and 6 lose their ledger link before the ledger's backup. The ledger is later started from that backup, and only
they reach it. Member 5 loses its link again, member 6 deposits and goes offline, and the others stop the ledger. The operator follows
docs/ledger.md from step 1, and member 6 returns. With --control, member 5 is offline during the restore too.
"""

from support.restore import *

AMOUNT = 700


def reproduce_bug() -> str | None:
    with Network(7, 1) as network:
        first_holder, depositor = network.nodes[5:]
        require_value(network.credit_wallet(6, AMOUNT, "credit-1").returncode == 0, "the credit succeeds")
        network.set_ledger_link([5, 6], False)
        backup_directory = network.back_up_ledger()
        network.wait_for_blocks(10)
        network.ledger.replace_disk(backup_directory)
        network.set_ledger_link(range(5), False)
        network.set_ledger_link([5, 6], True)
        network.ledger.start()
        network.wait_for_blocks(12)
        network.set_ledger_link([5], False)
        network.wait_for_blocks(1)
        require_value(network.deposit_funds(6, AMOUNT, "deposit-1").returncode == 0, "the deposit succeeds")
        require_value(
            wait_until(lambda: get_saved_balance(depositor) > OPENING_DEPOSIT, 15), "member 6 has the deposit"
        )
        depositor.kill()
        network.set_ledger_link(range(5), True)
        require_value(wait_until(lambda: has_exited(network.ledger), 20), "the members stop the ledger")
        network.ledger.replace_disk(backup_directory)
        if IS_CONTROL:
            first_holder.kill()
        network.set_ledger_link([5], True)
        network.require_restore()
        network.ledger.start()
        network.wait_for_blocks(10)
        depositor.start()
        network.restore_if_stopped([depositor], 0)
        network.wait_for_blocks(2)
        account = network.get_account(6)
        if int(account["deposited_minor"]) == OPENING_DEPOSIT + AMOUNT:
            return None
        return (
            f"the confirmed deposit is lost: {account}, reverted: {list_events(depositor, 'account.deposit_reverted')}"
        )


run_reproduction(reproduce_bug)
