"""A settled seal that no member had seen is executed again from the locks, also if its payee has closed.

Member 2 pays once and closes. The quorum is lost, member 3 submits a payment to member 2 and closes, and only one of its
nodes keeps running. The seal executes that payment at the end of the closing window, and the ledger releases it to member 2.
The ledger loses its disk, all nodes return with intact disks, and the ledger is restored without a backup.
With --control, the payee is member 1, which is active. With --backup, the restore has a backup from after the seal.
"""

import sys

from support.restore import *


def reproduce_bug():
    with Network(block_interval="250ms", closing_window="10s") as network:
        leaders, payee = [network.find_leader(member) for member in range(4)], 1 if IS_CONTROL else 2
        submit_saved_payment(leaders[2], "before-closing", 0, 100)
        submit_saved_payment(leaders[3], "earlier", 0, 1)
        require_value(network.run_member_command(leaders[2], "close", "--yes").returncode == 0, "member 2 closes")
        require_value(
            wait_for_settlement(leaders, lambda: list_account_values(network, "wallet_minor")[2], 20),
            "member 2 has its release",
        )
        network.wait_for_blocks(8)
        for member in range(3):
            kill_member(network, member)
        leaders[3].submit_payment("sealed", f"member-{payee}", 50)
        require_value(wait_until(lambda: leaders[3].get_payment_status("sealed") == "pending", 5), "it is pending")
        network.wait_for_blocks(2)
        for node in network.members[3]:
            if node is not leaders[3]:
                node.kill()
        require_value(network.run_member_command(leaders[3], "close", "--yes").returncode == 0, "member 3 closes")

        def list_funds():
            return [int(row["settled_minor"]) + int(row["wallet_minor"]) for row in network.get_accounts()["data"]]

        expected = [OPENING_DEPOSIT + change for change in (101, 0, -100, -51)]
        expected[payee] += 50
        require_value(wait_until(lambda: list_funds() == expected, 30, 0.3), "the seal's payment settles")
        network.wait_for_blocks(4)
        backup_directory = network.back_up_ledger() if "--backup" in sys.argv else None
        network.wait_for_blocks(8)
        network.ledger.replace_both_copies(backup_directory)
        for node in network.nodes:
            node.start()
        network.require_restore()
        network.ledger.start()
        require_value(network.wait_until_ready(network.members[0], 30), "member 0 is ready after the restore")
        submit_saved_payment(leaders[0], "unrelated", 1, 5)
        expected[0] -= 5
        expected[1] += 5
        if wait_for_settlement(leaders, lambda: list_funds() == expected, 25):
            return None
        print(
            "settle --config of member 1:", network.run_member_command(leaders[1], "settle", timeout=5).stderr.strip()
        )
        print("accounts:", network.get_accounts())
        return f"2.5 closing windows after the restore, settled_minor + wallet_minor is {list_funds()}, expected {expected}"


run_reproduction(reproduce_bug)
