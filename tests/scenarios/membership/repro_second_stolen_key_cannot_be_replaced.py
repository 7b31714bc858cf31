"""After a freeze, "`rotate-keys` can follow at any time" (docs/membership.md, and docs/runbook.md, "A node key is stolen").

A firm has replaced its node key once. The second key is then stolen, and the firm follows the runbook: it freezes the key, rebuilds its
machines, restores a backup, and replaces the key. It has its owner key, the frozen key and a backup.
With --control, the stolen key is the firm's first one.
"""

from support.founded_network import *


def reproduce_bug():
    with Network((2, 1, 1, 1), closing_window="300s") as network:
        firm = network[0]
        firm.separate_owner_key()
        if not IS_CONTROL:
            firm.rotate_keys()
            firm.stop()
            firm.start()
            firm.require_ready()
        firm.require_payment("earlier", "m1", 5)
        require_value(network.wait_for_committee(network.firms), "no handover runs")
        backup_directory = network.create_backup(firm.nodes[0])

        firm.require_owner_command("freeze")
        firm.wipe()
        restore_results = [network.restore_node(node, backup_directory) for node in firm.nodes]
        print_log("restore:", restore_results[0].returncode, restore_results[0].stderr.strip())
        new_key_file = firm.directory / "new.key"
        network.generate_key(new_key_file)
        result = firm.run_owner_command("rotate-keys", "--new-key-file", new_key_file)
        print_log("rotate-keys:", result.returncode, result.stdout.strip(), result.stderr.strip())
        if result.returncode != 0:
            leave_result = firm.run_owner_command("leave", "--yes")
            print_log("leave:", leave_result.returncode)
            return f"the owner cannot replace the frozen key, and {network.get_account(firm)['deposited_minor']} minor units stay locked"
        for node, restore_result in zip(firm.nodes, restore_results):
            shutil.copy(new_key_file, node.directory / "member.key")
            if restore_result.returncode != 0:
                require_value(
                    network.restore_node(node, backup_directory).returncode == 0, "the restore works with the new key"
                )
        firm.start()
        if not firm.pay("later", "m1", 5, timeout=60):
            return f"the firm does not pay with its new key: {firm.nodes[0].get_status().get('waiting_on')}"


run_reproduction(reproduce_bug)
