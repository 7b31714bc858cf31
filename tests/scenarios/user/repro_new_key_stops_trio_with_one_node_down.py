# open:
"""A trio with one node down replaces its node key, and then cannot pay. The manual names that condition only for a pair.

--control keeps all three nodes running. The promise also holds if `rotate-keys` refuses or warns, and names the node.
"""

import shutil

from support.founded_network import IS_CONTROL, Network, print_log, require_value, run_reproduction


def reproduce_bug():
    with Network(node_counts=(3, 1, 1, 1)) as network:
        firm = network[0]
        firm.separate_owner_key()
        running_nodes = firm.nodes if IS_CONTROL else firm.nodes[:2]
        if not IS_CONTROL:
            firm.nodes[2].kill()
        firm.require_payment("before", "m1", 100)

        key_file = firm.directory / "new.key"
        network.generate_key(key_file)
        result = firm.run_owner_command("rotate-keys", "--new-key-file", key_file)
        if "node 2" in result.stderr:
            return None
        require_value(result.returncode == 0, f"rotate-keys: {result.stderr}")
        for node in running_nodes:
            shutil.copy(key_file, node.directory / "member.key")
            node.stop()
            node.start()
        if firm.pay("after", "m1", 100, timeout=30):
            return None
        print_log([node.get_status().get("waiting_on") for node in running_nodes])
        return "two of three nodes run with the new key, but the firm cannot pay after 60 blocks"


run_reproduction(reproduce_bug)
