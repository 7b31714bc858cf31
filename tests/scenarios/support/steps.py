"""Steps that several reproductions share."""

import os
import uuid

from support.cluster import require_value, wait_until

FAST_LEDGER_OPTIONS = ["--block-interval", "500ms", "--deposit", "100000"]


def submit_saved_payment(node, payment_id, payee, amount, **fields):
    response = node.submit_payment(payment_id, payee, amount, wait=15, **fields)
    require_value(response.status == 201, f"{payment_id} is saved, got {response.body}")
    return response.body


def wait_for_new_payment(nodes, payee, timeout):
    """Returns whether a new payment is saved within `timeout` seconds. It is retried on `nodes` under one id."""
    payment_id = str(uuid.uuid4())
    return wait_until(
        lambda: any(node.submit_payment(payment_id, payee, 1, wait=1).status == 201 for node in nodes), timeout, 0.2
    )


def create_backup(cluster, node):
    output_directory = os.path.join(cluster.root_directory, f"backup-{next(cluster.copy_counter)}")
    options = [] if node.process else ["--allow-incomplete"]
    result = cluster.run_command(
        "backup", "--config", node.config_file, "--output-directory", output_directory, *options
    )
    require_value(result.returncode == 0, f"backup: {result.stderr}")
    return output_directory


def restore_node(cluster, node, backup_directory):
    node.kill()
    result = cluster.run_command(
        "restore", "--config", node.config_file, "--backup-directory", backup_directory, "--replace"
    )
    require_value(result.returncode == 0, f"restore: {result.stderr}")


def kill_member(cluster, member):
    for node in cluster.members[member]:
        node.kill()


def start_member(cluster, member):
    for node in cluster.members[member]:
        node.start()
    require_value(cluster.wait_until_ready(cluster.members[member], 60), f"member {member} is ready within 60 s")


def restore_member(cluster, member, backup_directory):
    kill_member(cluster, member)
    for node in cluster.members[member]:
        restore_node(cluster, node, backup_directory)
    start_member(cluster, member)


def settle_payments(node):
    """Requests a checkpoint and returns the number of the resulting statement."""

    def get_last_number():
        return max(
            [statement["number"] for statement in node.call_api("GET", "/v1/statements").body["data"]], default=0
        )

    previous_number = get_last_number()
    node.call_api("POST", "/v1/settlements")
    require_value(wait_until(lambda: get_last_number() > previous_number, 30), "a checkpoint matures within 30 s")
    return get_last_number()
