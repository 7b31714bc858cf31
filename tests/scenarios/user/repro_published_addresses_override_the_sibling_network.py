# fixed:
# fixed: --founder
"""A firm's own address book names the private addresses of its nodes, as docs/deployment.md permits.

Its nodes cannot reach its public addresses, as behind a NAT without hairpinning. They still dial the other members.
By default the firm is admitted later. With --founder it is a founder that runs `member set-addresses` and restarts.
--control is a founder that has published no addresses on the ledger.
"""

import json
import sys

from support import founded_network
from support.founded_network import IS_CONTROL, Network, print_log, require_value, run_reproduction


def list_public_addresses(firm, port_offset=1000):
    """Returns addresses on which nothing listens."""
    return [f"{firm.network.host}:{firm.base_port + port_offset + replica}" for replica in range(firm.node_count)]


def list_address_options(firm):
    addresses = list_public_addresses(firm) if firm.node_count > 1 else [firm.get_address(0)]
    return [it for address in addresses for it in ("--address", address)]


def write_nodes(firm, source_directory, write_default_nodes=founded_network.Firm.write_nodes):
    write_default_nodes(firm, source_directory)
    for node in firm.nodes:
        path = node.directory / "addresses.json"
        private_addresses = [firm.get_address(replica) for replica in range(firm.node_count)]
        path.write_text(json.dumps({**json.loads(path.read_text()), firm.name: private_addresses}))


def reproduce_bug():
    founded_network.Firm.list_address_options, founded_network.Firm.write_nodes = list_address_options, write_nodes
    is_founder = IS_CONTROL or "--founder" in sys.argv
    with Network(node_counts=(1, 1, 1, 3 if is_founder else 1)) as network:
        if is_founder:
            firm = network[3]
            firm.require_payment("before", "m0", 100)
            if not IS_CONTROL:
                result = firm.run_command("member", "set-addresses", *list_public_addresses(firm, 2000))
                require_value(result.returncode == 0, "set-addresses")
                firm.require_payment("after-publication", "m0", 100)
            firm.stop()
        else:
            firm = network.admit_firm("fjord", list(network.firms.values())[:3], node_count=3)
        firm.start()
        network[0].require_payment("reference", "m1", 100)
        # Links that open before a node has the ledger's view stay open, so each node also restarts once.
        for node in firm.nodes:
            firm.wait_until_ready(5)
            node.stop()
            node.start()
        if firm.wait_until_ready(30) and firm.pay("after", "m0", 100, timeout=10):
            return None
        print_log([node.get_status().get("waiting_on") for node in firm.nodes])
        return (
            f"the nodes of {firm.name} ignore the private addresses in their address book, and are not ready after 30 s"
        )


run_reproduction(reproduce_bug)
