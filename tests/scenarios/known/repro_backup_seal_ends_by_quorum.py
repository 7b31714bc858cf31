"""A payment that a seal has saved and settled survives a ledger restore from a backup that has that seal under way.

Members 0 to 2 are offline. Member 3 closes with a pending payment, and the ledger is backed up before it has that lock.
The seal saves the payment, it settles, and member 3 shuts down. The ledger loses its disk, and is restored from the backup
with members 0 to 2. Member 3 returns with intact disks, and alone holds the outcome of that seal.
With --control, member 3 returns before the first restore. With --no-backup, the restore starts from an empty directory.
"""

import sys

from support.restore import *

AMOUNT = 5_000
# The promise needs member 3 to report within this window. On an idle machine it has a leader 7 s after the restore.
CLOSING_WINDOW = "20s"


def reproduce_bug():
    with Network(block_interval="250ms", closing_window=CLOSING_WINDOW) as network:
        leaders = [network.find_leader(member) for member in range(4)]

        def is_settled():
            return list_account_values(network, "settled_minor")[1] == OPENING_DEPOSIT + AMOUNT

        network.wait_for_blocks(2)
        for member in range(3):
            kill_member(network, member)
        network.set_ledger_link([3], False)
        require_value(network.run_member_command(leaders[3], "close", "--yes").returncode == 0, "member 3 closes")
        leaders[3].submit_payment("sealed", "member-1", AMOUNT)
        require_value(wait_until(lambda: leaders[3].get_payment_status("sealed") == "pending", 5), "it is pending")
        backup_directory = None if "--no-backup" in sys.argv else network.back_up_ledger()
        network.set_ledger_link([3], True)
        require_value(wait_until(lambda: leaders[3].get_payment_status("sealed") == "settled", 42), "it settles")
        network.ledger.replace_both_copies(backup_directory)
        if not IS_CONTROL:
            kill_member(network, 3)
        for node in network.nodes:
            if node.member != 3:
                node.start()
        network.require_restore()
        network.ledger.start()
        require_value(network.wait_until_ready(network.members[1], 30), "member 1 is ready after the restore")
        network.wait_for_blocks(12)
        for node in network.members[3]:
            node.start()
        if wait_for_settlement(leaders, is_settled, 12):
            return None
        result = network.run_member_command(leaders[3], "settle", timeout=5)
        print("settle --config of member 3:", (result.stdout + result.stderr).strip())
        print("saved_minor:", [get_saved_balance(node) for node in leaders])
        return (
            f"the payment of {AMOUNT} was settled, and its status is now {leaders[3].get_payment_status('sealed')}; "
            f"settled_minor is {list_account_values(network, 'settled_minor')}, "
            f"and wallet_minor {list_account_values(network, 'wallet_minor')}"
        )


run_reproduction(reproduce_bug)
