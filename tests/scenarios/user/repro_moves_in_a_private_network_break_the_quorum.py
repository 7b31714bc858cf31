# fixed:
"""Four founders use private addresses, as on a VPN. Three of them move their nodes as the runbook says, and lose their quorum.

--control sets allow_private_addresses on every node.
"""

from support import founded_network
from support.founded_network import IS_CONTROL, Network, print_log, require_value, run_reproduction, set_config_value


def set_config_value_except_permission(path, key, value):
    if key != "allow_private_addresses" or IS_CONTROL:
        set_config_value(path, key, value)


def reproduce_bug():
    founded_network.set_config_value = set_config_value_except_permission
    with Network(node_counts=(2, 2, 2, 2)) as network:
        for index, firm in enumerate(list(network.firms.values())[:3]):
            addresses = [firm.get_address(replica) for replica in range(firm.node_count)]
            for node in firm.nodes:
                node.wipe()
                addresses[node.replica] = f"{network.host}:{7500 + 10 * index + node.replica}"
                result = firm.run_command("member", "set-addresses", *addresses)
                require_value(result.returncode == 0, f"set-addresses: {result.stderr}")
                set_config_value(node.config_file, "peer_listen_address", addresses[node.replica])
                node.start()
                if not firm.wait_until_ready(30):
                    print_log({it.name: it.nodes[0].get_status().get("waiting_on") for it in network.firms.values()})
                    return (
                        f"every node runs, but {firm.name} is not ready 30 s after the move of its node {node.replica}"
                    )
        return None


run_reproduction(reproduce_bug)
