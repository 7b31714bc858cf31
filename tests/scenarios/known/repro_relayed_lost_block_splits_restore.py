# fixed:
# fixed: --restart --repeat
# open: --restart
"""A block that a restore has discarded must not stall the members to which it is relayed.

Only member 3 fetches the blocks of its credit and its deposit, and it is offline during the restore. Member 2 votes in the restore, but has not
fetched the restored block when member 3 returns, pays, and so relays the lost one. Member 2 must follow the restored ledger.
With --restart, member 2 has restarted since the restore, so it takes the lost block. With --repeat, both are then repeated.
"""

from support.restore import *

AMOUNT = 700
RELAY_MESSAGE = "observed a peer's ledger block"


def reproduce_bug() -> str | None:
    with Network(replica_count=1) as network:
        holder = network.nodes[3]
        network.wait_for_blocks(2)
        network.set_ledger_link(range(3), False)
        network.partition_members([3], [0, 1, 2])
        network.wait_for_blocks(12)
        require_value(network.credit_wallet(3, AMOUNT, "credit-1").returncode == 0, "the credit succeeds")
        require_value(network.deposit_funds(3, AMOUNT, "deposit-1").returncode == 0, "the deposit succeeds")
        require_value(wait_until(lambda: get_saved_balance(holder) > OPENING_DEPOSIT, 15), "member 3 has the deposit")
        holder.kill()
        network.ledger.replace_both_copies()
        network.partition_members()
        network.set_ledger_link(range(3), True)
        network.require_restore()
        network.set_ledger_link([2], False)
        network.partition_members([2], [0, 1])  # Otherwise any peer may relay its block first.
        has_restarted = "--restart" in sys.argv
        if has_restarted:
            network.nodes[2].kill()
            network.nodes[2].start()
        network.ledger.start()
        network.wait_for_blocks(6)
        relay_count = len(find_log_lines(network.nodes[2], RELAY_MESSAGE))
        holder.start()

        def is_payment_accepted():
            response = holder.submit_payment("spends-deposit", "member-0", OPENING_DEPOSIT + AMOUNT)
            connected_count = (holder.get_status().get("member_status") or {}).get("connected_member_count")
            return response.status == 202 and connected_count == 4

        require_value(wait_until(is_payment_accepted, 30), "member 3 has its links, and accepts the payment")
        is_relayed = wait_until(
            lambda: len(find_log_lines(network.nodes[2], RELAY_MESSAGE)) > relay_count, 20 if has_restarted else 8
        )
        require_value(is_relayed or not has_restarted, "member 2 observes the lost block")
        network.partition_members()
        network.set_ledger_link([2], True)
        if "--repeat" not in sys.argv:

            def find_stall():
                return network.nodes[2].get_status().get("settlement_stall", "no status")

            if is_relayed and wait_until(lambda: "has discarded block" in str(find_stall()), 30):
                return f"member 2 has taken the discarded block: {find_stall()}"
            require_value(not is_relayed, "member 2 reports the discarded block")
        require_value(network.credit_wallet(3, AMOUNT, "credit-1").returncode == 0, "the repeated credit succeeds")
        require_value(network.deposit_funds(3, AMOUNT, "deposit-1").returncode == 0, "the repeat succeeds")
        require_value(network.wait_until_ready(network.nodes, 30), "every node is ready")
        holder.submit_payment("spends-deposit", "member-0", OPENING_DEPOSIT + AMOUNT)
        expected = [2 * OPENING_DEPOSIT + AMOUNT, OPENING_DEPOSIT, OPENING_DEPOSIT, 0]
        if wait_for_settlement(network.nodes, lambda: list_account_values(network, "settled_minor") == expected, 30):
            return None
        return f"settled_minor is {list_account_values(network, 'settled_minor')}, expected {expected}"


run_reproduction(reproduce_bug)
