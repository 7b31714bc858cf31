"""A network whose roster already has a node key that is no curve point must start and pay after its upgrade.

Under the release of format version 8, m3 replaces its key by such a value, and stops. The other firms and the ledger restart with
this program. Each firm pays m3, whose messages need a carrier, and then restarts once more.
"""

import resource

from support.founded_network import *

# No point of the Ed25519 curve has y = 2.
INVALID_KEY = "02" + "00" * 31


def replace_node_key(network, firm):
    key_file, request_file = firm.directory / "new.key", network.directory / "request.json"
    node_key, owner_key = network.generate_key(key_file), network.generate_key(firm.directory / "owner.key")
    options = ["--new-key-file", key_file, "--new-owner-key", owner_key, "--output", request_file]
    firm.require_owner_command("rotate-keys", *options)
    request_file.write_text(request_file.read_text().replace(node_key, INVALID_KEY))
    options = [request_file, "--genesis", network.genesis_file]
    network.require_command("member", "sign", *options, "--owner-key", firm.key_file, "--yes")
    output = network.require_command("member", "submit", *options, "--ledger-url", network.ledger_url)
    require_value(INVALID_KEY in output, "the ledger executes the replacement")


def reproduce_bug():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    network = Network()
    new_binary, network.binary = network.binary, os.path.abspath(os.environ["KUPARI_MAIN_BINARY"])
    with network:
        firms = [network[index] for index in range(3)]
        network[3].stop()
        replace_node_key(network, network[3])
        require_value(network.wait_for_committee(network.firms), "the handover ends")
        network.binary = new_binary
        nodes = [firm.nodes[0] for firm in firms]
        for round_number in range(2):
            for server in [network.mirror, network.ledger, *nodes]:
                server.stop()
                server.start()
            for firm, payee in itertools.product(firms, ["m3", "m0", "m1"]):
                is_paid = payee == firm.name or firm.pay(f"{round_number}-{payee}", payee, 1)
                if exited := [node for node in nodes if not node.is_running()]:
                    return f"{exited[0].name} has exited: {exited[0].read_log_tail(3)}"
                require_value(is_paid, f"{firm.name} pays {payee}")
        return None


run_reproduction(reproduce_bug)
