"""A seal that a restore of the ledger interrupts takes the whole closing window if one member was restored too.

Member 0 closes. In the next block the ledger and member 3 lose their disks, and both are restored as documented. All members
run and the three active ones are ready, but the funds of member 0 are not released. With --control, member 3 only restarts.
"""

from support.restore import *


def reproduce_bug():
    with Network(replica_count=1, block_interval="1s", settlement_interval="3s") as network:
        closing_node, restored_node = network.nodes[0], network.nodes[3]
        submit_saved_payment(closing_node, "earlier", 1, 100)
        backup_directory = create_backup(network, restored_node)
        require_value(network.run_member_command(closing_node, "close", "--yes").returncode == 0, "member 0 closes")
        require_value(network.get_account(0)["status"] == "closing", "the seal is under way")
        network.ledger.replace_both_copies()
        restored_node.kill()
        if not IS_CONTROL:
            restore_node(network, restored_node, backup_directory)
        restored_node.start()
        network.require_restore()
        network.ledger.start()
        require_value(network.get_account(0)["status"] == "closing", "the restored block has the seal")
        require_value(network.wait_until_ready(network.nodes[1:], 20), "members 1 to 3 are ready")
        if wait_until(lambda: network.get_account(0)["status"] == "closed", 25, 0.5):
            return None
        accounts, status = network.get_accounts(), restored_node.get_status()
        print("member 3:", {name: status.get(name) for name in ("ready", "waiting_on", "warnings")})
        account = accounts["data"][0]
        return (
            f"all members run, but in block {accounts['height']} member 0 is still closing until block "
            f"{account['closing_height']}, with settled_minor {account['settled_minor']} unreleased"
        )


run_reproduction(reproduce_bug)
