"""Three nodes must become two before they become one, but `set-addresses` accepts both steps without a restart in between.

Node 0 then refuses to start with its data, and with an empty disk it deposes its siblings. --control restarts the pair first.
"""

from support.founded_network import *


def reproduce_bug():
    with Network((3, 1, 1, 1)) as network:
        firm = network[0]
        (removed_node,) = firm.change_node_count(2)
        if IS_CONTROL:
            removed_node.stop()
            firm.stop()
            firm.start()
            require_value(firm.wait_until_ready(60), "the pair is ready")
        result = firm.run_command("member", "set-addresses", firm.get_address(0), "--change-node-count")
        if IS_CONTROL:
            require_value(result.returncode == 0, f"set-addresses: {result.stderr}")
        elif result.returncode == 0:
            return "one address is published while three nodes run"
        else:
            require_value("restart" in result.stderr, f"the error names the restart, got {result.stderr}")
        return None


run_reproduction(reproduce_bug)
