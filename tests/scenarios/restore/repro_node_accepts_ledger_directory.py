"""`config check` fails for a foreign data directory, and a node leaves it unchanged.

A follower's `data_directory` names the stopped ledger's directory. With --control, it names that of another member's node.
"""

from support.restore import *


def reproduce_bug():
    with Network() as network:
        node, _, other_node, _ = select_standby_nodes(network)
        owner = other_node if IS_CONTROL else network.ledger
        network.wait_for_blocks(2)
        node.kill()
        owner.kill()

        def read_files():
            return {
                path.name: path.is_file() and path.read_bytes() for path in pathlib.Path(owner.data_directory).iterdir()
            }

        files_before = read_files()
        set_data_directory(node.config_file, node.config_file, owner.data_directory)
        check_code = network.run_command("config", "check", "--config", node.config_file).returncode
        node.start()
        network.wait_until_ready([node], 5)
        node.kill()
        changed_names = sorted(name for name, contents in read_files().items() if files_before.get(name) != contents)
        owner.start()
        print("the directory's owner exits afterwards:", bool(wait_until(lambda: has_exited(owner), 3)))
        if check_code == 0 or changed_names:
            return f"config check exits with {check_code}, and the node wrote {changed_names}"


run_reproduction(reproduce_bug)
