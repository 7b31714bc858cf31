# fixed:
"""A firm that was admitted with two addresses, and publishes one before any node has started, must become ready.

No node has ever run, so there is no data directory to wait for. --control applies with one address.
"""

from support.founded_network import *


def reproduce_bug():
    with Network() as network:
        firm = network.admit_firm("carrier", [network[index] for index in range(3)], 1 if IS_CONTROL else 2)
        firm.change_node_count(1)
        firm.start()
        if not firm.wait_until_ready(60):
            return f"the only node waits on {firm.nodes[0].get_status().get('waiting_on')}"
        return None


run_reproduction(reproduce_bug)
