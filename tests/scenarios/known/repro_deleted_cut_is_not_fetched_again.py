"""A running node fetches `ledger-cut` again after its operator deletes a corrupt one, as the error of `kupari verify` advises.

Member 3 closes with a pending payment, which its seal saves, and shuts down. Only one node of member 0 has stored that cut. One bit
flips in its `ledger-cut`, so `verify` fails. The operator deletes the file, and `verify` succeeds. The ledger runs for
40 more blocks, and is then restored from a backup that precedes the seal. --control restarts the node after the deletion.
"""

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
        cut_file = pathlib.Path(survivor.data_directory, "ledger-cut")
        corrupt_bytes = bytearray(cut_file.read_bytes())
        corrupt_bytes[20] ^= 1
        cut_file.write_bytes(corrupt_bytes)
        print("verify:", network.run_command("verify", "--config", survivor.config_file).stderr.strip())
        cut_file.unlink()
        if IS_CONTROL:
            survivor.kill()
            survivor.start()
        network.wait_for_blocks(40)
        has_cut = cut_file.exists()
        verify_code = network.run_command("verify", "--config", survivor.config_file).returncode
        network.ledger.replace_both_copies(ledger_backup_directory)
        for node in network.nodes:
            if node.member != 3:
                node.start()
        network.require_restore()
        network.ledger.start()
        network.wait_until_ready(network.members[2], 20)
        submit_saved_payment(leaders[2], "unrelated", 0, 5)
        expected = [OPENING_DEPOSIT + 5, OPENING_DEPOSIT + 5_000, OPENING_DEPOSIT - 5, 0]
        if wait_for_settlement(leaders[:3], lambda: list_account_values(network, "settled_minor") == expected, 25):
            print(f"{has_cut=} {verify_code=}")
            return None
        return (
            f"{has_cut=}, {verify_code=}; after 3 closing windows, settled_minor is "
            f"{list_account_values(network, 'settled_minor')}, expected {expected}"
        )


run_reproduction(reproduce_bug)
