"""A corrupt `ledger-cut` in a backup is reported, and does not replace the data directory's intact one.

Member 3 closes with a pending payment, which its seal saves, and shuts down. Only one node of member 0 has stored that cut. One bit
flips in its backup's `ledger-cut`, and `kupari restore --replace` installs that backup. The ledger is then restored from a backup that
precedes the seal. --control omits the bit flip.
"""

import os

from support.restore import *


def reproduce_bug() -> str | None:
    with Network(block_interval="250ms", closing_window="8s") as network:
        leaders, survivor = [network.find_leader(member) for member in range(4)], select_standby_nodes(network)[0]
        network.wait_for_blocks(2)
        ledger_backup_directory = network.back_up_ledger()
        for node in network.nodes:
            if node.member != 3 and node is not survivor:
                node.kill()
        leaders[3].submit_payment("sealed", "member-1", 5_000)
        require_value(wait_until(lambda: leaders[3].get_payment_status("sealed") == "pending", 5), "it is pending")
        require_value(network.run_member_command(leaders[3], "close", "--yes").returncode == 0, "member 3 closes")
        require_value(wait_until(lambda: leaders[3].get_payment_status("sealed") == "settled", 30), "it settles")
        kill_member(network, 3)
        network.wait_for_blocks(8)
        network.ledger.replace_both_copies(ledger_backup_directory)
        survivor.kill()
        backup_directory, options = os.path.join(network.root_directory, "backup"), ["--config", survivor.config_file]
        network.require_command("backup", *options, "--output-directory", backup_directory, "--allow-incomplete")
        cut_file, backup_cut_file = (
            pathlib.Path(it, "ledger-cut") for it in (survivor.data_directory, backup_directory)
        )
        intact_bytes = cut_file.read_bytes()

        def list_verify_codes() -> list[int]:
            return [
                network.run_command("verify", *it, "--directory", backup_directory).returncode for it in (options, [])
            ]

        if (verify_codes := list_verify_codes()) != [0, 0]:
            return f"with and without --config, an intact backup has {verify_codes=}"
        if backup_cut_file.exists() and not IS_CONTROL:
            corrupt_bytes = bytearray(intact_bytes)
            corrupt_bytes[20] ^= 1
            backup_cut_file.write_bytes(corrupt_bytes)
            if (verify_codes := list_verify_codes()) != [1, 1]:
                return f"with and without --config, a corrupt ledger-cut has {verify_codes=}, expected [1, 1]"
        restore_code = network.run_command(
            "restore", *options, "--backup-directory", backup_directory, "--replace"
        ).returncode
        is_intact = cut_file.read_bytes() == intact_bytes
        for node in network.nodes:
            if node.member != 3:
                node.start()
        network.require_restore()
        network.ledger.start()
        network.wait_until_ready(network.members[2], 20)
        submit_saved_payment(leaders[2], "unrelated", 0, 5)
        expected = [OPENING_DEPOSIT + 5, OPENING_DEPOSIT + 5_000, OPENING_DEPOSIT - 5, 0]
        if wait_for_settlement(leaders[:3], lambda: list_account_values(network, "settled_minor") == expected, 25):
            print(f"{verify_codes=} {restore_code=} {is_intact=}")
            return None
        return (
            f"{verify_codes=}, {restore_code=}, {is_intact=}; after 3 closing windows, settled_minor is "
            f"{list_account_values(network, 'settled_minor')}, expected {expected}"
        )


run_reproduction(reproduce_bug)
