"""Members to which a discarded block is relayed follow the restored ledger once its deposit is repeated.

Only member 3 fetches the block of its deposit, and it is offline during the restore. Member 2 votes in the restore, but has not
fetched the restored block when member 3 returns, pays, and so relays the lost one.
With --control, member 2 has fetched it.
"""

from support.restore import *

AMOUNT = 700
RELAY_MESSAGE = "observed a peer's ledger block"


def reproduce_bug() -> str | None:
    with Network(replica_count=1) as network:
        holder = network.nodes[3]
        require_value(network.credit_wallet(3, AMOUNT, "credit-1").returncode == 0, "the credit succeeds")
        network.wait_for_blocks(2)
        network.set_ledger_link(range(3), False)
        network.partition_members([3], [0, 1, 2])
        network.wait_for_blocks(12)
        require_value(network.deposit_funds(3, AMOUNT, "deposit-1").returncode == 0, "the deposit succeeds")
        require_value(wait_until(lambda: get_saved_balance(holder) > OPENING_DEPOSIT, 15), "member 3 has the deposit")
        holder.kill()
        network.ledger.replace_both_copies()
        network.partition_members()
        network.set_ledger_link(range(3), True)
        network.require_restore()
        network.set_ledger_link([2], IS_CONTROL)
        network.ledger.start()
        network.wait_for_blocks(6)
        network.partition_members([2], [0, 1])  # Otherwise any peer may relay its block first.
        relay_count = len(find_log_lines(network.nodes[2], RELAY_MESSAGE))
        holder.start()
        wait_until(
            lambda: holder.submit_payment("spends-deposit", "member-0", OPENING_DEPOSIT + AMOUNT).status == 202, 5
        )
        is_relayed = wait_until(lambda: len(find_log_lines(network.nodes[2], RELAY_MESSAGE)) > relay_count, 20)
        require_value(is_relayed or IS_CONTROL, "member 2 observes the lost block")
        network.partition_members()
        network.set_ledger_link([2], True)
        require_value(network.deposit_funds(3, AMOUNT, "deposit-1").returncode == 0, "the repeat succeeds")
        require_value(network.wait_until_ready(network.nodes, 30), "every node is ready")
        holder.submit_payment("spends-deposit", "member-0", OPENING_DEPOSIT + AMOUNT)
        expected = [2 * OPENING_DEPOSIT + AMOUNT, OPENING_DEPOSIT, OPENING_DEPOSIT, 0]
        if wait_for_settlement(network.nodes, lambda: list_account_values(network, "settled_minor") == expected, 30):
            return None
        return f"settled_minor is {list_account_values(network, 'settled_minor')}, expected {expected}"


run_reproduction(reproduce_bug)
