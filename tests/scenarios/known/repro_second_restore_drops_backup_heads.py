# fixed:
# fixed: --early-backup --restart
"""A second ledger restore from the same backup keeps a settled seal that only the backup has.

Of members 0 to 2 only one node runs. Member 3 closes with a pending payment, the seal saves it, it settles, and member 3
shuts down for good. The ledger is backed up, loses its disk, and is restored from the backup. It loses its disk again after
the nodes have fetched its first block and before a checkpoint, and is restored from the same backup.
With --control, there is only one restore.
With --early-backup, there is one restore from a backup that precedes the seal, so no member's log has its batch.
With --restart, the one node that has seen the seal is restarted before that restore.
"""

import sys

from support.restore import *

IS_EARLY_BACKUP = "--early-backup" in sys.argv


def reproduce_bug():
    with Network(block_interval="250ms", closing_window="8s") as network:
        leaders, survivor = [network.find_leader(member) for member in range(4)], select_standby_nodes(network)[0]
        network.wait_for_blocks(2)
        early_backup_directory = network.back_up_ledger() if IS_EARLY_BACKUP else None
        for node in network.nodes:
            if node.member != 3 and node is not survivor:
                node.kill()
        leaders[3].submit_payment("sealed", "member-1", 5_000)
        require_value(wait_until(lambda: leaders[3].get_payment_status("sealed") == "pending", 5), "it is pending")
        require_value(network.run_member_command(leaders[3], "close", "--yes").returncode == 0, "member 3 closes")
        require_value(wait_until(lambda: leaders[3].get_payment_status("sealed") == "settled", 30), "it settles")
        kill_member(network, 3)
        backup_directory = early_backup_directory or network.back_up_ledger()
        network.wait_for_blocks(8)
        network.ledger.replace_both_copies(backup_directory)
        if "--restart" in sys.argv:
            survivor.kill()
        for node in network.nodes:
            if node.member != 3:
                node.start()
        network.require_restore()
        if not (IS_CONTROL or IS_EARLY_BACKUP):

            def count_reconnections():
                return sum(len(find_log_lines(node, "following the ledger again")) for node in network.nodes)

            earlier_count = count_reconnections()
            network.ledger.start()
            require_value(
                wait_until(lambda: count_reconnections() > earlier_count, 10, 0.005), "a node fetches a block"
            )
            network.ledger.replace_both_copies(backup_directory)
            network.require_restore()
        network.ledger.start()
        require_value(network.wait_until_ready(network.members[0], 30), "member 0 is ready after the restore")
        submit_saved_payment(leaders[0], "unrelated", 2, 5)
        expected = [OPENING_DEPOSIT - 5, OPENING_DEPOSIT + 5_000, OPENING_DEPOSIT + 5, 0]
        if wait_for_settlement(leaders[:3], lambda: list_account_values(network, "settled_minor") == expected, 20):
            return None
        print("saved_minor:", [get_saved_balance(node) for node in leaders[:3]])
        print("/readyz:", [node.call_api("GET", "/readyz").body.get("detail", "ready") for node in leaders[:3]])
        return (
            f"2.5 closing windows after the restore, settled_minor is {list_account_values(network, 'settled_minor')}, "
            f"expected {expected}"
        )


run_reproduction(reproduce_bug)
