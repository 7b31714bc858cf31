# ruff: noqa: F401
"""Helpers that the scripts in this directory share."""

import concurrent.futures
import os
import re
import sys
import time

IS_CONTROL = "--control" in sys.argv
from support.cluster import Cluster, SetupError, format_time, require_value, run_reproduction, wait_until

START_TIME = time.time()


def print_log(*values):
    print(f"[{time.time() - START_TIME:6.1f}]", *values, flush=True)


def create_cluster(binary=None, member_count=4, replica_count=1, options=(), block_interval="500ms", deposit=10**9):
    """Returns an unstarted cluster whose settlement interval is too long for an automatic checkpoint."""
    replicas = ["--replicas", str(replica_count)] if replica_count else []
    defaults = ["--deposit", str(deposit), "--block-interval", block_interval, "--settlement-interval", "9999h"]
    return Cluster(binary, member_count, [*replicas, *defaults, *options], os.environ.get("KUPARI_LOG_DIRECTORY"))


def stop_server(server):
    """Sends SIGTERM and waits for the exit."""
    if server.process:
        server.process.terminate()
        server.process.wait()
    server.process = None
    server.idle_connections.clear()


def restart_server(server, binary):
    stop_server(server)
    server.binary = binary
    server.start()


def read_errors(server, line_count=3):
    """Returns the last `line_count` warnings and errors in the log of `server`."""
    with open(server.log_file, errors="replace") as log_file:
        lines = [line.strip()[:420] for line in log_file if re.search(" WARN | ERROR |^error|^Error|panicked", line)]
    return lines[-line_count:]


def fill_transfer_file(cluster):
    """Makes deposits until both machines of the ledger have `transfers/0`, which holds 1,024, and their `state` no longer has it."""
    ledger = cluster.ledger

    def submit_deposit(index):
        body = {"id": f"deposit-{index}", "amount_minor": "1"}
        return wait_until(
            lambda: cluster.nodes[index % 4].call_api("POST", "/v1/deposits", body, 30).status == 201, 60, 0.2
        )

    with concurrent.futures.ThreadPoolExecutor(24) as pool:
        require_value(all(pool.map(submit_deposit, range(1030))), "every deposit is executed")
    require_value(submit_deposit(1030), "a later block executes a deposit")
    require_value(wait_until(lambda: ledger.call_api("GET", "/readyz").status == 200, 20), "the ledger is ready")


def submit_bulk(node, rows, wait=30):
    return node.call_api("POST", f"/v1/payments/bulk?wait={wait}s", {"payments": rows}, wait + 10)


def submit_saved_payments(node, payment_ids, payee, row_count=5000, create_fields=lambda payment_id: {}):
    """Pays 1 minor unit for each of `payment_ids`, and requires every payment to be saved."""
    for start in range(0, len(payment_ids), row_count):
        rows = [
            dict(id=payment_id, payee=payee, amount_minor="1", **create_fields(payment_id))
            for payment_id in payment_ids[start : start + row_count]
        ]

        def is_saved():
            response = submit_bulk(node, rows)
            return response.status == 200 and all(
                it.get("status") in ("saved", "settled") for it in response.body["data"]
            )

        require_value(wait_until(is_saved, 60, 0.5), f"the payments from index {start} are saved")


def get_body(node, path, timeout=30):
    """Returns the body of the first 200 response to GET `path`."""

    def read_body():
        response = node.call_api("GET", path, timeout=15)
        return response.status == 200 and response.body

    return require_value(wait_until(read_body, timeout, 0.2), f"node {node.name} answers {path}")


def settle_payments(node):
    """Requests a checkpoint, and waits for the statement of its settlement."""

    def get_last_number():
        return max([it["number"] for it in get_body(node, "/v1/statements")["data"]], default=0)

    previous_number = get_last_number()
    node.call_api("POST", "/v1/settlements")
    require_value(wait_until(lambda: get_last_number() > previous_number, 40, 0.2), "a checkpoint settles")
    return get_last_number()


def replace_node_key(cluster, member):
    """Follows docs/membership.md, "Replacing the node key"."""
    nodes = cluster.members[member]
    key_file = os.path.join(cluster.root_directory, "net", f"member-{member}", "member.key")
    require_value(cluster.run_command("keys", "generate", "--key-file", key_file + ".new").returncode == 0, "a new key")
    owner_key = re.search(
        "[0-9a-f]{64,}", cluster.run_command("keys", "generate", "--key-file", key_file + ".owner").stdout
    )
    options = ["--new-key-file", key_file + ".new", "--new-owner-key", owner_key[0], "--timeout", "60s"]
    result = cluster.run_command("member", "rotate-keys", "--config", nodes[0].config_file, *options)
    require_value(result.returncode == 0, f"rotate-keys: {result.stderr}")
    os.replace(key_file + ".new", key_file)
    for node in nodes:
        restart_server(node, node.binary)
    require_value(
        cluster.wait_until_ready(cluster.nodes, 90), f"every node is ready after the new key of member {member}"
    )
    submit_saved_payments(nodes[0], [f"after-new-key-{member}"], f"member-{(member + 1) % len(cluster.members)}")
