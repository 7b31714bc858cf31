"""Process, configuration and ledger helpers for the operator scenarios."""

import contextlib
import json
import re
import shutil
import subprocess
import time

from support.cluster import allocate_port
from support.devnet import BINARY, Client


def read_text(path):
    with open(path, errors="replace") as file:
        return file.read()


def write_text(path, text):
    with open(path, "w") as file:
        file.write(text)


def set_config_values(source_file, output_file=None, **values):
    """Replaces the first assignment of each key in source_file and writes output_file (default: source_file)."""
    text = read_text(source_file)
    for key, value in values.items():
        text, match_count = re.subn(rf"(?m)^{key} = .*$", lambda _: f"{key} = {json.dumps(value)}", text, count=1)
        if match_count == 0:
            text = f"{key} = {json.dumps(value)}\n" + text
    write_text(output_file or source_file, text)


def allocate_address():
    return f"127.0.0.1:{allocate_port()}"


@contextlib.contextmanager
def start_process(log_file, *arguments, environment=None):
    with open(log_file, "w") as log:
        process = subprocess.Popen(
            [BINARY, *map(str, arguments)], stdout=log, stderr=log, stdin=subprocess.DEVNULL, env=environment
        )
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def run_with_timeout(*arguments, timeout=4, environment=None):
    """Returns (exit code or "running", combined output). Kills the process at timeout."""
    process = subprocess.Popen(
        [BINARY, *map(str, arguments)],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        stdin=subprocess.DEVNULL,
        text=True,
        env=environment,
    )
    try:
        output = process.communicate(timeout=timeout)[0]
        return process.returncode, output.strip()
    except subprocess.TimeoutExpired:
        process.kill()
        return "running", process.communicate()[0].strip()


def run_as_member(devnet, member, *arguments, timeout=40):
    return run_with_timeout(*arguments, "--directory", devnet.directory, "--member", member, timeout=timeout)


def wait_until(predicate, timeout=20):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(0.1)


def get_accounts(devnet):
    return Client(devnet.read_manifest()["ledger"]["url"], "none").send_request("GET", "/v1/accounts")[1]


def submit_payment(client, payment, wait="10s"):
    return client.send_request("POST", f"/v1/payments?wait={wait}", payment)


def get_status(client):
    status, body = client.send_request("GET", "/v1/status")
    return body if status == 200 else {}


def read_events(client):
    events, cursor = [], ""
    while True:
        status, page = client.send_request("GET", f"/v1/events?limit=10000&after={cursor}")
        assert status == 200, f"GET /v1/events returned {status}: {page}"
        if not page["data"]:
            return events
        events, cursor = events + page["data"], page["next_cursor"]


@contextlib.contextmanager
def start_node_with_stderr(node, stderr):
    process = subprocess.Popen(
        [BINARY, "node", "run", "--config", node["config_file"]], stdin=subprocess.DEVNULL, stderr=stderr
    )
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def clone_node(node, output_directory):
    """Copies the node's data directory and configuration, with new listen addresses. Returns (config_file, api_url)."""
    shutil.copytree(node["data_directory"], output_directory + "/data")
    api_address, config_file = allocate_address(), output_directory + "/config.toml"
    set_config_values(
        node["config_file"], config_file, peer_listen_address=allocate_address(), listen_address=api_address
    )
    return config_file, "http://" + api_address


def read_warning_lines(*log_files):
    return [
        line for path in log_files for line in read_text(path).splitlines() if " WARN " in line or " ERROR " in line
    ]
