"""Steps that the operator reproductions share, on top of support.py."""

import json
import os
import subprocess
import sys

sys.dont_write_bytecode = True
from support.prelude import *


def stop_server(server):
    """Sends SIGTERM to `server` and waits for its exit."""
    if server.process:
        server.process.terminate()
        server.process.wait()
    server.process = None
    server.idle_connections.clear()


def run_node_command(cluster, node, *arguments):
    """Runs a `kupari` command against the API of `node`, with the member's admin token."""
    token_file = os.path.join(cluster.root_directory, f"token-{node.member}")
    with open(os.open(token_file, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as output:
        output.write(node.token)
    return cluster.run_command(*arguments, "--url", f"http://127.0.0.1:{node.port}", "--token-file", token_file)


def wait_for_abstention_end(node, remaining_count=0):
    """Waits until `node` abstains on at most `remaining_count` payers."""

    def has_ended():
        return get_member_status(node).get("abstained_payer_count", 1024) <= remaining_count

    require_value(wait_until(has_ended, 30), f"abstained_payer_count of node {node.name} is at most {remaining_count}")


def append_config(node, text):
    with open(node.config_file, "a") as config_file:
        config_file.write(text)


def enable_archive(node, archive_directory, local_history_mib=1):
    os.makedirs(archive_directory, exist_ok=True)
    append_config(node, f'\n[archive]\ndirectory = "{archive_directory}"\nlocal_history_mib = {local_history_mib}\n')


def read_log(server):
    return pathlib.Path(server.log_file).read_text(errors="replace")


def upgrade_servers(cluster, servers):
    """Stops `servers`, and starts them with KUPARI_BINARY."""
    for server in reversed(servers):
        stop_server(server)
    cluster.binary = os.path.abspath(os.environ["KUPARI_BINARY"])
    for server in servers:
        server.binary = cluster.binary
        server.start()
