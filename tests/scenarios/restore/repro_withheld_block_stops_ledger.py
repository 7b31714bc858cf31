# fixed:
# fixed: --at-once
# open: --without-exit
"""A block that a restore has missed does not stop the ledger until an operator restores it again.

Only member 3 fetches the block of its deposit. It is offline while the ledger is restored, and then returns. The ledger is
started again whenever it exits, as its service does. With --at-once, member 3 reaches the restored ledger before any other.
--without-exit also requires that the ledger does not exit. With --control, every member fetches that block.
"""

from support.restore import *

AMOUNT = 700


def reproduce_bug() -> str | None:
    with Network(replica_count=1) as network:
        holder = network.find_leader(3)
        require_value(network.credit_wallet(3, AMOUNT, "credit-1").returncode == 0, "the credit succeeds")
        network.wait_for_blocks(2)
        network.set_ledger_link(range(3), IS_CONTROL)
        network.wait_for_blocks(4)
        require_value(network.deposit_funds(3, AMOUNT, "deposit-1").returncode == 0, "the deposit succeeds")
        require_value(wait_until(lambda: get_saved_balance(holder) > OPENING_DEPOSIT, 15), "member 3 sees its deposit")
        if IS_CONTROL:
            network.set_ledger_link([3], False)
            network.wait_for_blocks(4)
        holder.kill()
        network.ledger.replace_both_copies()
        network.set_ledger_link(range(3), True)
        network.require_restore()
        network.set_ledger_link(range(3), "--at-once" not in sys.argv)
        network.ledger.start()
        network.wait_for_blocks(2)
        holder.start()
        is_stopped = wait_until(lambda: has_exited(network.ledger), 15)
        if "--without-exit" in sys.argv:
            return "the ledger exited when one member presented its block" if is_stopped else None
        require_value(is_stopped or IS_CONTROL, "member 3 stops the ledger")
        network.set_ledger_link(range(3), True)

        def has_deposit() -> bool:
            if has_exited(network.ledger):
                network.ledger.kill()
                network.ledger.start()
            try:
                return int(network.get_accounts(timeout=1)["data"][3]["deposited_minor"]) == OPENING_DEPOSIT + AMOUNT
            except SetupError:
                return False

        if not wait_until(has_deposit, 30, 1):
            return "30 s after member 3 presented its block, the ledger does not run with its deposit"
        submit_saved_payment(holder, "spends-deposit", 0, OPENING_DEPOSIT + AMOUNT)
        if not wait_for_settlement([holder], lambda: list_account_values(network, "settled_minor")[3] == 0, 30):
            return "the payment that spends the deposit does not settle"
        return None


run_reproduction(reproduce_bug)
