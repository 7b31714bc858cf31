# fixed:
# fixed: --kept-data
"""A firm that has only its owner key and the public files can freeze, replace its node key, pay again, leave and redeem.

The firm has joined after genesis. It loses every copy of its node key, its configuration and its disks, or with --kept-data only the key.
"""

from support.founded_network import *

HAS_DATA = "--kept-data" in sys.argv


def reproduce_bug():
    with Network(closing_window="20s") as network:
        firm = network.admit_firm("fjord", [network[index] for index in range(3)], node_count=2)
        firm.start()
        firm.require_ready()
        require_value(network.wait_for_committee(network.firms), "fjord enters the committee")
        firm.separate_owner_key()
        firm.require_payment("before", "m0", 100)
        require_value(firm.nodes[0].cancel_payment("cancelled")[0] in (200, 404), "the firm cancels an id")
        firm.stop()
        firm.key_file.unlink()
        if not HAS_DATA:
            shutil.rmtree(firm.directory / "nodes")
        (firm.directory / "genesis.roster.json").unlink()
        for file_name in ("genesis.json", "addresses.json"):
            shutil.copy(network.public_directory / file_name, firm.directory)
        public_options = ["--genesis", firm.directory / "genesis.json", "--ledger-url", network.ledger_url]
        public_options += ["--timeout", "20s"]

        def run_owner_command(*arguments):
            options = [] if "--output" in arguments else ["--owner-key", firm.owner_key_file]
            return network.run_command("member", *arguments, *public_options, "--member", firm.name, *options)

        network.generate_key(firm.key_file)
        rotation = ["rotate-keys", "--new-key-file", firm.key_file]
        if run_owner_command(*rotation).returncode == 0:
            return "rotate-keys dropped the secrets of the backups without --old-key-lost"
        for arguments in (["freeze"], [*rotation, "--old-key-lost"]):
            if (result := run_owner_command(*arguments)).returncode != 0:
                return f"member {arguments[0]} fails with the owner key: {result.stderr.strip()}"
        if HAS_DATA:
            for node in firm.nodes:
                shutil.copy(firm.key_file, node.directory / "member.key")
        else:
            join_options = ["--key-file", firm.key_file, "--address-book", firm.directory / "addresses.json"]
            network.require_command("member", "join", *public_options, *join_options)
            firm.write_nodes(firm.directory)
        firm.start()
        if not HAS_DATA:

            def has_gap(node):
                return (node.get_status().get("member_status") or {}).get("failed_ids_lost")

            if not wait_until(lambda: any(map(has_gap, firm.nodes)), 60):
                return "the firm does not hold its payments although its cancellation is unreadable"
            path = f"/v1/unrecovered/{firm.name}/reconcile"
            require_value(
                wait_until(lambda: any(node.call_api("POST", path)[0] == 202 for node in firm.nodes), 30),
                "the firm reconciles",
            )
        if not firm.pay("after", "m0", 10, timeout=60):
            return f"the firm does not pay with its new key: {firm.nodes[0].get_status()}"
        firm.require_payment("before", "m0", 100)
        if not wait_until(lambda: firm.nodes[0].cancel_payment("later")[0] in (200, 404), 30):
            return "the firm cannot cancel an id with its new key"
        if HAS_DATA and firm.nodes[0].submit_payment("cancelled", "m0", 1)[1].get("status") in ("saved", "settled"):
            return "the cancelled id was paid"

        firm.stop()
        firm.key_file.unlink()
        if (result := run_owner_command("leave", "--yes")).returncode != 0:
            return f"member leave fails with the owner key: {result.stderr.strip()}"
        require_value(wait_until(lambda: network.get_account(firm)["wallet_minor"] != "0", 40), "a release")
        if (wallet := int(network.get_account(firm)["wallet_minor"])) != DEPOSIT - 110:
            return f"the wallet has {wallet} minor units after two payments of 110 in all"
        request_file = network.directory / "payout.json"
        if (result := run_owner_command("redeem", "--amount", "1", "--id", "a", "--output", request_file)).returncode:
            return f"member redeem fails without a node key: {result.stderr.strip()}"
        sign_options = ["--genesis", network.genesis_file, "--owner-key", firm.owner_key_file, "--yes"]
        network.require_command("member", "sign", request_file, *sign_options)
        redemption = ["ledger", "redeem", request_file, *network.list_issuer_options(), "--yes", "--json"]
        flags = [json.loads(network.require_command(*redemption))["is_repeat"] for _ in range(2)]
        return None if flags == [False, True] else f"is_repeat of a redemption and its repeat is {flags}"


run_reproduction(reproduce_bug)
