"""An admitted firm replaces its node key, and later loses its machines. It cannot install a node again.

The firm keeps its current node key, its former node key, its owner key, a backup and the founders' public files.
--control omits the key replacement.
"""

import shutil

from support.founded_network import IS_CONTROL, Network, print_log, require_value, run_reproduction


def reproduce_bug():
    with Network() as network:
        founders = list(network.firms.values())
        firm = network.admit_firm("fjord", founders[:3], node_count=2)
        firm.start()
        firm.require_ready()
        require_value(network.wait_for_committee(network.firms), "fjord enters the committee")
        firm.separate_owner_key()
        key_files = [firm.key_file]
        if not IS_CONTROL:
            firm.rotate_keys()
            key_files.insert(0, firm.key_file)
            firm.stop()
            firm.start()
            firm.require_ready()
        firm.require_payment("before", "m0", 100)
        backup_directory = network.create_backup(firm.nodes[0])
        config_text = firm.nodes[0].config_file.read_text()
        address_book_text = (firm.nodes[0].directory / "addresses.json").read_text()

        firm.kill()
        shutil.rmtree(firm.directory / "nodes")
        (firm.directory / "genesis.roster.json").unlink()
        for file_name in ("genesis.json", "addresses.json"):
            shutil.copy(network.public_directory / file_name, firm.directory)

        # Steps 4 and 5 of "Joining", with each key that the firm has.
        for key_file in [*key_files, firm.owner_key_file]:
            result = network.run_command(
                "member",
                "join",
                "--genesis",
                firm.directory / "genesis.json",
                "--key-file",
                key_file,
                "--address-book",
                firm.directory / "addresses.json",
                "--ledger-url",
                network.ledger_url,
                "--timeout",
                "10s",
            )
            print_log(
                f"member join with {key_file.name}:", result.returncode, (result.stdout + result.stderr).strip()[:150]
            )
            if result.returncode == 0:
                firm.write_nodes(firm.directory)
                for node in firm.nodes:
                    require_value(network.restore_node(node, backup_directory).returncode == 0, "kupari restore")
                firm.start()
                firm.require_payment("after", "m0", 100, timeout=60)
                return None

        # A node.toml and an address book that are written by hand do not help.
        node = firm.nodes[0]
        node.directory.mkdir(parents=True)
        node.config_file.write_text(config_text)
        (node.directory / "addresses.json").write_text(address_book_text)
        shutil.copy(firm.directory / "genesis.json", node.directory)
        shutil.copy(firm.key_file, node.directory / "member.key")
        results = {
            "config check": network.run_command("config", "check", "--config", node.config_file),
            "restore": network.restore_node(node, backup_directory),
            "member leave": firm.run_owner_command("leave", "--yes"),
        }
        for name, result in results.items():
            print_log(f"{name}:", result.returncode, result.stderr.strip()[:150])
        if results["config check"].returncode == 0:
            return None
        account = network.get_account(firm)
        return f"no command lets fjord start a node or leave; its bond of {account['bond_minor']} and its balance stay on the ledger"


run_reproduction(reproduce_bug)
