# fixed:
"""A node of 8f61887e whose log has a snapshot must start with the next program. --control restarts it with 8f61887e."""

import os

from common import *


def reproduce_bug():
    main_binary = os.environ["KUPARI_MAIN_BINARY"]
    next_binary = main_binary if IS_CONTROL else os.environ["KUPARI_BINARY"]
    with create_cluster(main_binary, replica_count=3) as cluster:
        nodes = cluster.members[0]
        # More than 3 MiB of log, so that every node has taken a snapshot.
        submit_saved_payments(nodes[0], [f"invoice-{index}" for index in range(100_000)], "member-1")
        node = next(it for it in nodes if it is not cluster.find_leader(0))
        node.binary = cluster.binary = next_binary
        result = cluster.run_command("config", "check", "--config", node.config_file)
        print_log("config check:", result.returncode)
        print_log("verify:", cluster.run_command("verify", "--config", node.config_file).stdout.strip())
        restart_server(node, next_binary)
        if not cluster.wait_until_ready([node], 30):
            return f"the upgraded node is not ready after 30 s: {node.get_status().get('waiting_on') or read_errors(node, 1)}"
        status = node.get_payment_status("invoice-0")
        return None if status in ("saved", "settled") else f"invoice-0 is {status} on the upgraded node"


run_reproduction(reproduce_bug)
