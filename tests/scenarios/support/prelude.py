"""Steps that the reproductions in this directory share."""

import os
import pathlib
import shutil
import sys
import time

sys.dont_write_bytecode = True

from support.cluster import (
    Cluster,
    Server,
    SetupError,
    find_example,
    format_time,
    require_value,
    run_reproduction,
    wait_until,
)
from support.devnet import preload_faketime, set_clock_offset
from support.network import Proxy, print_log
from support.operations import allocate_address, set_config_values
from support.steps import create_backup, kill_member, restore_member, restore_node, start_member, submit_saved_payment

IS_CONTROL = "--control" in sys.argv
DEPOSIT = 100000
PAID_STATUSES = ("saved", "settled")


def get_argument(name, default):
    return sys.argv[sys.argv.index(name) + 1] if name in sys.argv else default


def create_cluster(*options, member_count=4, replica_count=1, block_interval="500ms"):
    """Returns a cluster whose settlement interval is too long for an automatic checkpoint."""
    return Cluster(
        member_count=member_count,
        log_directory=os.environ.get("KUPARI_LOG_DIRECTORY"),
        options=[
            "--replicas",
            str(replica_count),
            "--deposit",
            str(DEPOSIT),
            "--block-interval",
            block_interval,
            "--settlement-interval",
            "9999h",
            *options,
        ],
    )


def create_ledger_proxy(cluster, nodes):
    """Routes the ledger requests of `nodes`, from their next start, through the returned proxy."""
    proxy = Proxy(f"127.0.0.1:{cluster.ledger.port}")
    for node in nodes:
        set_config_values(node.config_file, ledger_url=proxy.url)
    return proxy


def start_with_faketime(cluster, server, offset="+0"):
    """Starts `server` with a private wall clock, and returns the file that holds its offset."""
    offset_file = os.path.join(cluster.root_directory, f"clock-{server.name}")
    with preload_faketime(offset_file):
        set_clock_offset(offset_file, offset)
        server.start()
    return offset_file


def create_clone(cluster, original):
    """Returns an unstarted node with a copy of the data and configuration of `original`, and its own ports."""
    directory, api_address = os.path.join(cluster.root_directory, "clone"), allocate_address()
    shutil.copytree(cluster.copy_disks(0)[original.replica], directory + "/data")
    set_config_values(
        original.config_file,
        directory + "/config.toml",
        peer_listen_address=allocate_address(),
        listen_address=api_address,
    )
    entry = {
        "url": "http://" + api_address,
        "config_file": directory + "/config.toml",
        "data_directory": directory + "/data",
        "log_file": directory + "/server.log",
    }
    clone = Server(cluster.binary, entry, 0, "copy", original.token)
    cluster.nodes.append(clone)
    return clone


def close_account(cluster, member):
    """Runs `kupari close` with the key of `member`, an empty data directory and a direct link to the ledger."""
    config_file = os.path.join(cluster.root_directory, "close.toml")
    set_config_values(
        cluster.members[member][0].config_file, config_file, ledger_url=f"http://127.0.0.1:{cluster.ledger.port}"
    )
    result = cluster.run_command("close", "--config", config_file, "--yes", "--timeout", "30s")
    require_value(result.returncode == 0, f"close: {result.stderr}")


def get_ledger_state(cluster):
    return cluster.ledger.call_api("GET", "/v1/accounts").body


def wait_for_next_block(cluster):
    height = get_ledger_state(cluster)["height"]
    require_value(wait_until(lambda: get_ledger_state(cluster)["height"] > height, 30), "the ledger adds a block")


def get_settled_balances(cluster):
    return [int(account["settled_minor"]) for account in get_ledger_state(cluster).get("data", [])]


def wait_for_settlement(nodes, predicate, timeout=25):
    """Requests checkpoints from `nodes` until `predicate` is true, and returns None after `timeout` seconds."""

    def request_checkpoints():
        for node in nodes:
            node.call_api("POST", "/v1/settlements")
        return predicate()

    return wait_until(request_checkpoints, timeout, 1)


def get_saved_balance(node):
    return int(node.call_api("GET", "/v1/balance").body.get("saved_minor", -1))


def list_events(node, event_type):
    """Returns the `data` of each event of `event_type`."""
    for _ in range(20):
        events = node.read_feed()
        if events is not None:
            return [event["data"] for event in events if event["type"] == event_type]
        time.sleep(0.5)
    raise SetupError(f"the feed of node {node.name} is unreadable")


def list_received_ids(node):
    return [payment["id"] for payment in list_events(node, "payment.received")]


def get_member_status(node):
    return node.get_status().get("member_status") or {}


def cancel_payment(node, payment_id):
    return node.call_api("POST", f"/v1/payments/{payment_id}/cancel", timeout=15)


def get_payment(node, payment_id):
    return node.call_api("GET", f"/v1/payments/{payment_id}", timeout=10).body


def invert_byte(path, offset):
    with open(path, "r+b") as data_file:
        data_file.seek(offset)
        value = data_file.read(1)[0]
        data_file.seek(offset)
        data_file.write(bytes([value ^ 0xFF]))


def corrupt_last_frame(data_directory):
    """Inverts one payload byte of the last frame of the newest log file, as docs/storage.md lays it out."""
    sector_bytes, generation_id_bytes, header_bytes = 512, 51, 67
    logs = {path: path.read_bytes() for path in pathlib.Path(data_directory).glob("log-[01]")}
    path, contents = max(logs.items(), key=lambda item: int.from_bytes(item[1][:8], "little"))
    offsets = [
        offset
        for offset in range(0, len(contents), sector_bytes)
        if contents.startswith(contents[:generation_id_bytes], offset)
    ]
    invert_byte(path, offsets[-1] + header_bytes + 5)


def retry_setup(reproduce_bug, attempt_count=4):
    """Calls `reproduce_bug` again after a SetupError, for a set-up that must win a race. A verdict is never repeated."""
    for _ in range(attempt_count - 1):
        try:
            return reproduce_bug()
        except SetupError as error:
            print_log("repeating the set-up:", error)
    return reproduce_bug()
