"""Steps that the storage and operator reproductions share."""

import os
import sys

sys.dont_write_bytecode = True
from support.cluster import Cluster, SetupError, format_time, require_value, run_reproduction, wait_until
from support.steps import create_backup, kill_member, restore_node, start_member, submit_saved_payment

IS_CONTROL = "--control" in sys.argv
BULK_ROW_COUNT = 5000


def enable_archive(node, archive_directory, local_history_mib=1024):
    """Appends the `[archive]` table of docs/storage.md to the configuration of `node`."""
    os.makedirs(archive_directory, exist_ok=True)
    with open(node.config_file, "a") as config_file:
        config_file.write(f'\n[archive]\ndirectory = "{archive_directory}"\nlocal_history_mib = {local_history_mib}\n')


def submit_bulk(node, payment_ids, payee, amount=1, wait=30, **fields):
    rows = [dict(id=payment_id, payee=payee, amount_minor=str(amount), **fields) for payment_id in payment_ids]
    return node.call_api("POST", f"/v1/payments/bulk?wait={wait}s", rows, wait + 10)


def submit_saved_payments(node, payment_ids, payee, **fields):
    """Pays 1 minor unit per element of `payment_ids`, and requires every payment to be saved."""
    for start in range(0, len(payment_ids), BULK_ROW_COUNT):
        response = submit_bulk(node, payment_ids[start : start + BULK_ROW_COUNT], payee, **fields)
        is_saved = response.status == 200 and all(
            row.get("status") in ("saved", "settled") for row in response.body["data"]
        )
        require_value(is_saved, f"bulk payments from index {start} are saved, got {response.raw[:300]}")


def get_saved_balance(node):
    def read_balance():
        response = node.call_api("GET", "/v1/balance")
        return response.status == 200 and response.body

    return int(require_value(wait_until(read_balance, 30), f"node {node.name} returns its balance")["saved_minor"])


def read_log(node):
    with open(node.log_file, errors="replace") as log_file:
        return log_file.read()


def stop_node(node):
    """Sends SIGTERM and waits for the exit."""
    if node.process:
        node.process.terminate()
        node.process.wait()
    node.process = None
    node.idle_connections.clear()
