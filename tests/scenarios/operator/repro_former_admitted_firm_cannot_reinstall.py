"""A former member's nodes "still serve its records", and steps 4 and 5 of "Joining" install a firm "from its node key and the
public files alone" (docs/membership.md).

An admitted firm leaves and gets its bond back. It then follows those steps to read its backup on a new machine.
With --control, its bond is still locked.
"""

from support.founded_network import *


def reproduce_bug():
    with Network(closing_window="600s" if IS_CONTROL else "12s") as network:
        founder_names = list(network.firms)
        firm = network.admit_firm("acme", [network[index] for index in range(3)])
        firm.start()
        require_value(network.wait_for_committee(network.firms), "acme joins the committee")
        firm.require_owner_command("leave", "--yes")
        require_value(network.wait_for_committee(founder_names), "acme leaves the committee")
        if not IS_CONTROL:
            require_value(wait_until(lambda: network.get_account(firm)["bond_minor"] == "0", 60, 1), "the bond returns")
        directory = shutil.copytree(network.public_directory, network.directory / "new-machine")
        options = ["--genesis", directory / "genesis.json", "--address-book", directory / "addresses.json"]
        options += ["--key-file", firm.key_file, "--ledger-url", network.ledger_url]
        join_result = network.run_command("member", "join", *options)
        init_result = network.run_command("member", "init", *options, "--output-directory", directory / "nodes", "--yes")
        if init_result.returncode:
            return f"member join: {join_result.stderr.strip()}; member init: {init_result.stderr.strip()}"


run_reproduction(reproduce_bug)
