# fixed:
# fixed: --stale-disks
# open: --stale-disks --lost-credit
"""A saved payment that spends a deposit settles after a ledger restore, without the payer's help.

One follower of each member cannot reach the ledger. Member 0 deposits and spends the deposit, so all four members have
acted on that block. The ledger loses its disk while the other nodes are down. The operator runs `kupari ledger restore`
without options, and again once all nodes are back with intact disks. With --control, the followers reach the ledger.
With --repeat-deposit, member 0 repeats its deposit afterwards.
With --stale-disks, the followers are stopped instead, so that the first restore discards those blocks.
With --lost-credit, those blocks also have the credit that funds the deposit.
"""

from support.restore import *

AMOUNT = 500_000


def reproduce_bug():
    with Network() as network:
        leaders, standby_nodes = [network.find_leader(member) for member in range(4)], select_standby_nodes(network)
        is_credit_lost = "--lost-credit" in sys.argv
        if is_credit_lost:
            isolate_standby_nodes(standby_nodes)
        require_value(network.credit_wallet(0, AMOUNT, "credit-1").returncode == 0, "the credit succeeds")
        if not is_credit_lost:
            network.wait_for_blocks(2)
            isolate_standby_nodes(standby_nodes)
        require_value(network.deposit_funds(0, AMOUNT, "deposit-1").returncode == 0, "the deposit succeeds")
        submit_saved_payment(leaders[0], "spends-deposit", 1, OPENING_DEPOSIT + AMOUNT)
        restore_ledger_from_nodes(network, standby_nodes)
        submit_saved_payment(leaders[2], "unrelated", 3, 5)
        if "--repeat-deposit" in sys.argv:
            require_value(
                network.deposit_funds(0, AMOUNT, "deposit-1").returncode == 0, "the repeated deposit succeeds"
            )
        expected = [0, 2 * OPENING_DEPOSIT + AMOUNT, OPENING_DEPOSIT - 5, OPENING_DEPOSIT + 5]
        if wait_for_settlement(leaders, lambda: list_account_values(network, "settled_minor") == expected, 30):
            return None
        print("saved_minor:", [get_saved_balance(node) for node in leaders])
        return (
            f"settled_minor is {list_account_values(network, 'settled_minor')}, expected {expected}; "
            f"wallet_minor is {list_account_values(network, 'wallet_minor')}"
        )


run_reproduction(reproduce_bug)
