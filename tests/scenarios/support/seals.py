"""Steps that the reproductions in this directory share."""

import contextlib
import fcntl
import json
import os
import shutil
import subprocess
import sys
import time

sys.dont_write_bytecode = True

from support.byzantine_script import start_script, write_command
from support.coalition import (
    IS_CONTROL,
    ByzantineCluster,
    get_waiting_reason,
    print_log,
    run_reproduction,
)
from support.prelude import (
    PAID_STATUSES,
    Cluster,
    close_account,
    create_backup,
    create_ledger_proxy,
    get_argument,
    kill_member,
    list_events,
    require_value,
    restore_member,
    set_config_values,
    start_member,
    submit_saved_payment,
    wait_until,
)


def get_height(cluster):
    return cluster.ledger.call_api("GET", "/v1/accounts").body["height"]


def wait_for_blocks(cluster, block_count):
    height = get_height(cluster) + block_count
    require_value(
        wait_until(lambda: get_height(cluster) >= height, 60 * block_count, 0.02), f"the ledger reaches block {height}"
    )


def get_balance(node):
    return node.call_api("GET", "/v1/balance").body


def write_json_file(cluster, name, value):
    path = os.path.join(cluster.root_directory, name)
    with open(path, "w") as output_file:
        json.dump(value, output_file)
    return path


def verify_receipt(cluster, receipt):
    genesis_path = os.path.join(cluster.root_directory, "net", "genesis.json")
    result = cluster.run_command(
        "receipt", "verify", write_json_file(cluster, "receipt.json", receipt), "--genesis", genesis_path
    )
    require_value(result.returncode == 0, f"the receipt verifies: {result.stderr}")


def import_receipt(node, receipt):
    response = node.call_api("POST", "/v1/receipts", receipt, 20)
    print_log("POST /v1/receipts:", response.status, response.body)
    return response


def list_reported_ids(node):
    """Returns the ids of the incoming payments whose details the feed has."""
    return [
        payment["id"]
        for event_type in ("payment.received", "payment.details_received")
        for payment in list_events(node, event_type)
    ]


@contextlib.contextmanager
def run_script(cluster, members, commands, *options):
    """Plays `members` until the block ends. `commands` maps each command's name to its parameters."""
    process = start_script(*options, *(cluster.members[member][0].config_file for member in members))
    try:
        for name, parameters in commands.items():
            write_command(process, name, **parameters)
        yield process
    finally:
        process.kill()
        process.wait()


def list_payment_statuses(nodes, payment_id):
    """Submits `payment_id` at each of `nodes`, which replays it if it exists."""
    return [node.submit_payment(payment_id, "member-4", 1).body.get("status") for node in nodes]


def wait_for_payments(nodes, payment_id, timeout):
    return wait_until(lambda: set(list_payment_statuses(nodes, payment_id)) <= set(PAID_STATUSES), timeout, 0.05)


def find_stalled_payment(nodes, duration, timeout):
    """Makes rounds of payments for `duration` seconds. Returns the id of the first round that is not saved within `timeout` seconds."""
    latencies, deadline = [], time.monotonic() + duration
    while (start := time.monotonic()) < deadline:
        payment_id = f"round-{len(latencies)}"
        if not wait_for_payments(nodes, payment_id, timeout):
            return payment_id
        latencies.append(time.monotonic() - start)
    print_log(f"{len(latencies)} rounds were saved, the slowest after {max(latencies):.1f} s")
