"""`verify` names a damaged file that stops the node, and the node starts after a repair or a restore.

One bit of `network.json` changes in the data directory of a stopped follower. With --control, it does not.
"""

from support.restore import *


def reproduce_bug():
    with Network() as network:
        node = select_standby_nodes(network)[0]
        backup_directory = create_backup(network, node)
        node.kill()
        path = pathlib.Path(node.data_directory, "network.json")
        path.write_text(re.sub(r"\d", lambda match: chr(ord(match[0]) ^ (not IS_CONTROL)), path.read_text(), count=1))
        verify_code = network.run_command("verify", "--config", node.config_file).returncode
        print("config check:", network.run_command("config", "check", "--config", node.config_file).returncode)
        node.start()
        if network.wait_until_ready([node], 8):
            return None
        restore_node(network, node, backup_directory)
        node.start()
        is_ready = network.wait_until_ready([node], 8)
        print(*find_log_lines(node, "error:")[-1:])
        if verify_code == 0 or not is_ready:
            return f"the node does not start, verify exits with {verify_code}, and after a successful restore is_ready is {bool(is_ready)}"


run_reproduction(reproduce_bug)
