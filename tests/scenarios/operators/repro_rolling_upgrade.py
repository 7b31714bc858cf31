"""A network of format version 8 changes to this release under load, and back until version 9 is active.

KUPARI_MAIN_BINARY is the released program of version 8. The variables KUPARI_UPGRADE_* set the size, for a measurement.
"""

import itertools
import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import support.devnet
from support.devnet import BINARY as NEW_BINARY
from support.devnet import start_devnet

OLD_BINARY = support.devnet.BINARY = os.environ["KUPARI_MAIN_BINARY"]
MEMBER_COUNT = int(os.environ.get("KUPARI_UPGRADE_MEMBERS", "4"))
RATE = os.environ.get("KUPARI_UPGRADE_RATE", "200")
DURATION = os.environ.get("KUPARI_UPGRADE_DURATION", "15s")
# The released program reports an undecodable message of a peer only at this level.
os.environ["KUPARI_LOG"] = "info,kupari_node::runtime::driver=debug"


def run_program(binary, *arguments):
    return subprocess.run([binary, *map(str, arguments)], capture_output=True, text=True, timeout=300, check=False)


def wait_until(description, condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, f"timeout while waiting for {description}"
        time.sleep(0.1)


def restart_process(binary, *selection):
    result = run_program(binary, "devnet", "restart", "--directory", devnet.directory, "--wait", "60s", *selection)
    assert result.returncode == 0, result.stderr


def restart_node(binary, member, replica):
    restart_process(binary, "--node", f"{member}.{replica}")
    assert devnet.wait_until_ready(member, replica, 120) is not None, (member, replica)


def get_status(member=0, replica=0):
    return devnet.create_client(member, replica).send_request("GET", "/v1/status")[1]


def get_member_versions():
    members = devnet.create_client(0).send_request("GET", "/v1/members")[1]["data"]
    return [member["newest_format_version"] for member in members]


def wait_for_blocks(count):
    height = get_status()["node"]["ledger_height"] + count
    wait_until(f"block {height}", lambda: get_status()["node"]["ledger_height"] >= height)


def list_data_versions():
    directories = [Path(devnet.get_node(*node)["config_file"]).parent for node in nodes]
    return {path.read_text().strip() for directory in directories for path in directory.rglob("format-version")}


def run_under_load(operation):
    """Repeats the benchmark, which checks its record against the ledger, until one starts after `operation`."""
    with ThreadPoolExecutor() as executor:
        future, is_last = executor.submit(operation), False
        while not is_last:
            is_last = future.done()
            options = ["--rate", RATE, "--duration", DURATION, "--json"]
            result = run_program(NEW_BINARY, "bench", "--directory", devnet.directory, *options)
            assert result.returncode == 0, result.stderr
            report = json.loads(result.stdout)
            print({key: report[key] for key in ("saved_count", "finality_ms", "window_p99_ms")}, flush=True)
            assert report["violation_count"] == 0 and report["is_settlement_checked"], report
            assert report["saved_count"] == report["submitted_count"] > 0, report
        future.result()


def upgrade_and_downgrade():
    for node in nodes:
        restart_node(NEW_BINARY, *node)
    wait_until("every announcement", lambda: get_member_versions() == [9] * MEMBER_COUNT)
    restart_node(OLD_BINARY, 1, 0)
    wait_until("the withdrawn announcement", lambda: get_member_versions()[1] == 8)
    assert [get_status(1, replica)["newest_format_version"] for replica in (0, 1)] == [8, 9]

    restart_process(NEW_BINARY, "--ledger")
    wait_for_blocks(3)
    assert get_status()["node"]["next_format_height"] is None, "the mirror is still old"
    restart_process(NEW_BINARY, "--mirror")
    wait_until("the late member's warning", lambda: "next format version" in str(get_status(1)["warnings"]))
    for member, is_late in [(0, False), (1, True)]:
        metrics = devnet.create_client(member).send_request("GET", "/metrics", parse=False)[1]
        assert (b"\nkupari_upgrade_deadline_seconds " in metrics) == is_late, metrics
    wait_for_blocks(25)
    restart_process(OLD_BINARY, "--ledger")
    wait_until("the cancelled activation", lambda: get_status()["node"]["next_format_height"] is None)
    restart_process(NEW_BINARY, "--ledger")
    assert list_data_versions() == {"8"}

    result = run_program(NEW_BINARY, "devnet", "upgrade", "--directory", devnet.directory, "--interval", "0s")
    assert result.returncode == 0, result.stderr
    wait_until("the new formats", lambda: list_data_versions() == {"9"})
    assert get_status()["node"]["format_version"] == 9
    restart_node(NEW_BINARY, 1, 1)


def check_logs():
    for path in Path(devnet.directory).rglob("server.log"):
        lines = [line for line in path.read_text().splitlines() if "malformed" in line or "faulty member" in line]
        assert not lines, (path, lines[:3])


def check_old_program_is_refused():
    manifest = devnet.read_manifest()
    node_config, ledger_config = devnet.get_node(2)["config_file"], manifest["ledger"]["config_file"]
    backup = Path(devnet.directory, "backup")
    assert run_program(NEW_BINARY, "backup", "--config", node_config, "--output-directory", backup).returncode == 0
    assert devnet.run_command("down").returncode == 0
    for arguments in [
        ("node", "run", "--config", node_config),
        ("verify", "--directory", backup),
        ("ledger", "run", "--config", ledger_config),
        ("ledger", "mirror", "--config", manifest["ledger_mirror"]["config_file"]),
    ]:
        result = run_program(OLD_BINARY, *arguments)
        assert result.returncode == 1 and "has format version 9" in result.stderr, (arguments, result.stderr)
    assert run_program(NEW_BINARY, "devnet", "up", "--directory", devnet.directory).returncode == 0
    result = run_program(OLD_BINARY, "member", "status", "--config", node_config)
    assert "install a later release" in result.stderr, result.stderr


assert run_program(OLD_BINARY, "--version").stdout != run_program(NEW_BINARY, "--version").stdout
with start_devnet("--block-interval", "500ms", "--closing-window", "168h", "--members", MEMBER_COUNT) as devnet:
    members = enumerate(devnet.read_manifest()["members"])
    nodes = [node for index, member in members for node in itertools.product([index], range(len(member["nodes"])))]
    run_under_load(upgrade_and_downgrade)
    check_logs()
    check_old_program_is_refused()
