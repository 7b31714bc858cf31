"""Steps that the reproductions in this directory share."""

import os
import pathlib
import re
import sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from support.cluster import format_time, run_reproduction
from support.ledger_network import *
from support.steps import create_backup, kill_member, restore_member, restore_node, start_member


def get_option(name, default):
    return type(default)(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def get_saved_balance(node):
    return int(node.call_api("GET", "/v1/balance").body.get("saved_minor", -1))


def list_account_values(network, field):
    return [int(account[field]) for account in network.get_accounts()["data"]]


def list_events(node, event_type):
    """Returns the `data` of each event of `event_type`."""
    events = require_value(
        wait_until(lambda: (feed := node.read_feed()) is not None and [feed], 15, 0.5),
        f"the feed of node {node.name} is readable",
    )[0]
    return [event["data"] for event in events if event["type"] == event_type]


def list_received_ids(node):
    return [payment["id"] for payment in list_events(node, "payment.received")]


def get_abstained_payer_count(node):
    return (node.get_status().get("member_status") or {}).get("abstained_payer_count")


def find_newest_log_file(data_directory):
    """Returns the log file with the highest generation number, which is in its first 8 bytes."""
    return max(
        pathlib.Path(data_directory).glob("log-[01]"), key=lambda path: int.from_bytes(path.read_bytes()[:8], "little")
    )


def wait_for_settlement(nodes, predicate, timeout):
    """Requests checkpoints from `nodes` until `predicate` is true. Returns None after `timeout` seconds."""

    def request_checkpoints():
        for node in nodes:
            node.call_api("POST", "/v1/settlements", timeout=1)
        return predicate()

    return wait_until(request_checkpoints, timeout, 1)


def set_data_directory(source_file, output_file, data_directory):
    """Writes a copy of the configuration `source_file` with another `data_directory`, and returns `output_file`."""
    text = re.sub(
        r"(?m)^data_directory = .*$", f'data_directory = "{data_directory}"', pathlib.Path(source_file).read_text()
    )
    pathlib.Path(output_file).write_text(text)
    return output_file


def submit_credits(network, credit_ids):
    """Credits 1 minor unit to member 1 for each element of `credit_ids`."""
    with ThreadPoolExecutor(8) as executor:
        results = list(executor.map(lambda credit_id: network.credit_wallet(1, 1, credit_id, timeout=60), credit_ids))
    require_value(all(result.returncode == 0 for result in results), "every credit succeeds")


def submit_devnet_credits(cluster, credit_count):
    """Makes `credit_count` credits of 1 minor unit on a devnet, whose issuer is the ledger's key."""
    config_file = pathlib.Path(cluster.ledger.config_file)
    paths = {
        key: str(config_file.parent / value)
        for key, value in re.findall(r'(\w+_file) = "(.*)"', config_file.read_text())
    }

    def submit_credit(index):
        return cluster.run_command(
            "ledger",
            "credit",
            "--genesis",
            paths["genesis_file"],
            "--key-file",
            paths["key_file"],
            "--member",
            "member-1",
            "--ledger-url",
            f"http://127.0.0.1:{cluster.ledger.port}",
            "--amount",
            "0.01",
            "--id",
            f"wire-{index}",
            "--timeout",
            "60s",
        ).returncode

    with ThreadPoolExecutor(8) as executor:
        require_value(not any(executor.map(submit_credit, range(credit_count))), "every credit succeeds")


def kill_ledger_at_sync(network, directory_name):
    """Makes the ledger get SIGKILL at its next sync of that subdirectory, which precedes the commit of the block."""
    directory = os.path.realpath(os.path.join(network.ledger.data_directory, directory_name))
    tracer = subprocess.Popen(
        [
            "strace",
            "-f",
            "-o",
            os.devnull,
            "-p",
            str(network.ledger.process.pid),
            "-P",
            directory,
            "-e",
            "trace=fsync",
            "-e",
            "inject=fsync:signal=KILL",
        ],
        stderr=subprocess.PIPE,
        text=True,
    )
    require_value("attached" in (line := tracer.stderr.readline()), f"strace attaches to the ledger, got {line}")
    return tracer


def select_standby_nodes(network):
    """Returns one node per member that is not its leader."""
    return [
        next(node for node in reversed(nodes) if not node.get_node_status().get("leading")) for nodes in network.members
    ]


def isolate_standby_nodes(standby_nodes):
    """Disconnects `standby_nodes` from the ledger. With --stale-disks, stops them, so that their logs lack later blocks too."""
    for node in standby_nodes:
        node.ledger_proxy.set_connected(IS_CONTROL)
        if "--stale-disks" in sys.argv:
            node.kill()


def restore_ledger_from_nodes(network, surviving_nodes):
    """The ledger loses its disk while only `surviving_nodes` run. Follows docs/ledger.md until every node is back."""
    stopped_nodes = [node for node in network.nodes if node not in surviving_nodes]
    time.sleep(1.5)
    for node in stopped_nodes:
        node.pause()
    network.ledger.replace_both_copies()
    for node in stopped_nodes:
        node.kill()
    if "--stale-disks" in sys.argv:
        for node in surviving_nodes:
            node.start()
    network.set_ledger_link(range(len(network.members)), True)
    network.require_restore()
    network.ledger.start()
    network.wait_for_blocks(30)
    for node in stopped_nodes:
        node.start()
    network.restore_if_stopped(stopped_nodes)
    if not network.wait_until_ready(network.nodes, 12):
        for nodes in network.members:
            print(
                f"member {nodes[0].member} after the restore:",
                nodes[0].call_api("GET", "/readyz").body.get("detail", "ready"),
            )
