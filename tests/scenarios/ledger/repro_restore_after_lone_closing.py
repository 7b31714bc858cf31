# fixed:
# fixed: --no-backup
"""After a ledger restore, checkpoints are accepted again and closing ends.

While only one node runs, its member closes without a quorum. The ledger is backed up after that, and later loses its
disk. All nodes return with intact disks, and the operator restores the ledger with that backup. With --control, the
nodes return before the ledger loses its disk. With --no-backup, the restore starts from an empty directory.
"""

from support.ledger_network import *


def reproduce_fault():
    with Network(settlement_interval="5s", closing_window="20s") as network:
        survivor = network.members[3][0]
        submit_saved_payment(survivor, "payment-1", 1, 100)
        for node in network.nodes:
            if node is not survivor:
                node.kill()
        require_value(network.run_member_command(survivor, "close", "--yes").returncode == 0, "closing starts")
        require_value(
            wait_until(lambda: network.get_account(3)["status"] == "closed", 40, 0.5), "the closing window ends"
        )
        network.wait_for_blocks(4)
        backup_directory = network.back_up_ledger()
        network.wait_for_blocks(8)
        if IS_CONTROL:
            for node in network.nodes:
                node.start()
            require_value(network.wait_until_ready(network.members[0], 30), "member 0 is ready")
        network.ledger.replace_both_copies(None if "--no-backup" in sys.argv else backup_directory)
        for node in network.nodes:
            node.start()
        network.require_restore()
        network.ledger.start()
        require_value(network.wait_until_ready(network.members[0], 30), "member 0 is ready after the restore")

        failures = []
        submit_saved_payment(network.members[0][0], "payment-2", 1, 500)
        if not wait_until(lambda: int(network.get_account(1)["settled_minor"]) == OPENING_DEPOSIT + 600, 20, 0.5):
            print("settle --config:", network.run_member_command(network.members[1][0], "settle").stderr.strip())
            failures.append("a saved payment between two other members does not settle")
        result = network.run_member_command(network.members[2][0], "close", "--yes")
        if "the ledger rejected" in result.stderr:
            return "; ".join([*failures, f"member 2 cannot close: {result.stderr.strip()}"])
        require_value(result.returncode == 0, "member 2 starts closing")
        if not wait_until(lambda: network.get_account(2)["status"] == "closed", 30, 0.5):
            accounts = network.get_accounts()
            failures.append(
                f"member 2, with closing_height {accounts['data'][2]['closing_height']}, has no release at block {accounts['height']}"
            )
        return "; ".join(failures)


run_reproduction(reproduce_fault)
