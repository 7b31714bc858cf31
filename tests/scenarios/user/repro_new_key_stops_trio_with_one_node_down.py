# fixed:
# fixed: --pair
# fixed: --paused
# fixed: --installed
# open: --frozen
# open: --pair --frozen
"""A trio with one node down must not stop paying because it replaces its node key. `rotate-keys` may refuse, and name the node.

--pair uses two nodes, whose sole writer must continue with the new key. With --frozen the node fails after a freeze, so the
command cannot refuse, and a pair has no sole writer. --paused stops its process instead of killing it.
With --installed, the configuration names the new key before the command. --control keeps all nodes running.
"""

import shutil
import sys

from support.cluster import stop_process
from support.founded_network import IS_CONTROL, Network, print_log, require_value, run_reproduction

REPLICA_COUNT = 2 if "--pair" in sys.argv else 3
IS_FROZEN = "--frozen" in sys.argv


def reproduce_bug():
    with Network(node_counts=(REPLICA_COUNT, 1, 1, 1)) as network:
        firm = network[0]
        firm.separate_owner_key()
        running_nodes = firm.nodes if IS_CONTROL else firm.nodes[:-1]
        if "--paused" in sys.argv:
            stop_process(firm.nodes[-1].process)
        elif not IS_CONTROL and not IS_FROZEN:
            firm.nodes[-1].kill()
        firm.require_payment("before", "m1", 100)

        key_file = firm.directory / "new.key"
        network.generate_key(key_file)
        if IS_FROZEN:
            firm.require_owner_command("freeze")
            if not IS_CONTROL:
                firm.nodes[-1].kill()
        options = ["--new-key-file", key_file]
        if "--installed" in sys.argv:
            shutil.copy(key_file, firm.nodes[0].directory / "member.key")
            options += ["--old-key-file", firm.key_file]
        result = firm.run_owner_command("rotate-keys", *options)
        if result.returncode == 0:
            for node in running_nodes:
                shutil.copy(key_file, node.directory / "member.key")
                node.stop()
                node.start()
        else:
            is_expected = REPLICA_COUNT == 3 and not IS_FROZEN and not IS_CONTROL and "node 2" in result.stderr
            require_value(is_expected, f"rotate-keys: {result.stderr}")
        if firm.pay("after", "m1", 100, timeout=30):
            return None
        print_log(result.stderr, [node.get_status().get("waiting_on") for node in running_nodes])
        return "all nodes but one run, and the firm cannot pay 60 blocks after rotate-keys"


run_reproduction(reproduce_bug)
