# fixed:
# fixed: --replaced-key
"""A node with an empty disk needs only to be started, and `kupari restore` installs a backup (docs/recovery.md, docs/storage.md).

A founder lists an admitted firm in its address book, which lets it dial that firm's private address (docs/membership.md, "Moving a node").
One of its three nodes restarts with that file, and later loses its disk. With --control, the address book is unchanged.
With --replaced-key, the founder has replaced its node key instead, and the disk is lost while the ledger is down.
"""

from support.founded_network import *

IS_KEY_REPLACED = "--replaced-key" in sys.argv


def reproduce_bug():
    with Network((3, 1, 1, 1), closing_window="600s") as network:
        founder, node = network[0], network[0].nodes[1]
        joined_firm = network.admit_firm("acme", [network[index] for index in range(3)])
        joined_firm.start()
        require_value(network.wait_for_committee(network.firms), "acme enters the committee")
        if not IS_CONTROL and IS_KEY_REPLACED:
            founder.rotate_keys()
            founder.stop()
            founder.start()
        elif not IS_CONTROL:
            path = node.directory / "addresses.json"
            path.write_text(json.dumps({**json.loads(path.read_text()), "acme": [joined_firm.get_address(0)]}))
        node.stop()
        node.start()
        founder.require_ready()
        founder.require_payment("earlier", "acme", 5)
        backup_directory = network.create_backup(node)
        if IS_KEY_REPLACED:
            network.ledger.stop()
        node.wipe()
        node.start()
        wait_until(lambda: node.is_ready() or not node.is_running(), 40)
        if node.is_ready():
            return None
        require_value(not node.is_running(), "the node is ready or has exited")
        print_log("node:", node.read_log_tail(1))
        print_log("restore:", network.restore_node(node, backup_directory).stderr.strip())
        return "with an empty disk, the node exits on the files with which it ran before"


run_reproduction(reproduce_bug)
