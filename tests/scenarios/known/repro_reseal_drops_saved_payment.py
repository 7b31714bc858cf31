# fixed:
# fixed: --backup
"""A payment that a seal has saved settles after a ledger restore, also if its payer is offline during the restore.

The quorum is lost, and of members 0 to 2 only one node runs. Member 3 submits a payment and closes. The seal saves the
payment, and member 3 shuts down. The ledger loses its disk within the challenge window, members 0 to 2 return, and the
ledger is restored. Member 3 returns with intact disks 12 blocks later. With --control, it returns before the restore.
With --backup, the restore has a backup from the middle of the seal, which has the payment as a candidate.
"""

import sys

from support.restore import *


def reproduce_bug():
    with Network(block_interval="250ms", challenge_window="4s", closing_window="12s") as network:
        leaders = [network.find_leader(member) for member in range(4)]
        submit_saved_payment(leaders[3], "earlier", 0, 1)
        require_value(
            wait_for_settlement(
                leaders, lambda: list_account_values(network, "settled_minor")[0] > OPENING_DEPOSIT, 20
            ),
            "the first payment settles",
        )
        survivor = select_standby_nodes(network)[0]
        for node in network.nodes:
            if node.member != 3 and node is not survivor:
                node.kill()
        leaders[3].submit_payment("sealed", "member-1", 5_000)
        require_value(wait_until(lambda: leaders[3].get_payment_status("sealed") == "pending", 5), "it is pending")
        require_value(network.run_member_command(leaders[3], "close", "--yes").returncode == 0, "member 3 closes")
        network.wait_for_blocks(8)
        backup_directory = network.back_up_ledger() if "--backup" in sys.argv else None
        require_value(wait_until(lambda: leaders[3].get_payment_status("sealed") == "saved", 30), "the seal saves it")
        network.wait_for_blocks(3)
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
        print("account of member 3 before it returns:", network.get_account(3))
        for node in network.members[3]:
            node.start()
        network.restore_if_stopped(network.members[3], 4)
        expected = OPENING_DEPOSIT + 5_000
        if wait_for_settlement(leaders, lambda: list_account_values(network, "settled_minor")[1] == expected, 18):
            return None
        print("member 3:", leaders[3].call_api("GET", "/v1/balance").body, leaders[3].call_api("GET", "/readyz").body)
        print(
            "settle --config of member 3:", network.run_member_command(leaders[3], "settle", timeout=5).stderr.strip()
        )
        return (
            f"the payment of 5000 was saved, its status is now {leaders[3].get_payment_status('sealed')}, settled_minor is "
            f"{list_account_values(network, 'settled_minor')}, and wallet_minor {list_account_values(network, 'wallet_minor')}"
        )


run_reproduction(reproduce_bug)
