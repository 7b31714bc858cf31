# fixed:
# fixed: --node
"""`kupari backup --base` reports success although neither the backup nor the node has the member's whole history.

A one-node firm takes a full backup. One byte of the backup's `history` is then corrupted. The next incremental backup
succeeds, although the node has an intact copy of that byte. After the loss of the disk, `restore` refuses the chain.
With --node, the byte is corrupted in the node's `history` instead. A full backup fails then, but an incremental one succeeds.
--control corrupts nothing.
"""

import os
import sys

from support.founded_network import IS_CONTROL, Network, print_log, require_value, run_reproduction, wait_until


def submit_payments(node, prefix):
    rows = [
        {
            "id": f"{prefix}-{index}",
            "payee": "m1",
            "amount_minor": "1",
            "reference": os.urandom(70).hex(),
            "memo": os.urandom(70).hex(),
        }
        for index in range(10_000)
    ]
    status, body = node.call_api("POST", "/v1/payments/bulk?wait=40s", {"payments": rows}, 50)
    require_value(
        status == 200 and all(it.get("status") == "saved" for it in body["data"]), f"the rows {prefix} are saved"
    )


def corrupt_byte(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 1]))


def reproduce_bug():
    with Network() as network:
        firm, node = network[0], network[0].nodes[0]
        for prefix in ("a", "b", "c"):
            submit_payments(node, prefix)
        full_backup = network.create_backup(node)
        require_value((full_backup / "history").stat().st_size > 100_000, "the full backup has history")
        if not IS_CONTROL:
            corrupt_byte((node.data_directory if "--node" in sys.argv else full_backup) / "history", 50_000)
        status, _ = node.submit_payment("rent", "m1", 900, wait=0, process_after="2099-01-01T00:00:00Z")
        require_value(status == 202, "the scheduled payment is accepted")
        increment = network.directory / "increment"
        result = network.run_command(
            "backup", "--config", node.config_file, "--output-directory", increment, "--base", full_backup
        )
        print_log("backup --base:", result.returncode, (result.stdout + result.stderr).strip())
        if result.returncode != 0:
            require_value(not IS_CONTROL, "the backup of intact files succeeds")
            assert "history is corrupt" in result.stderr, f"backup --base fails for another reason: {result.stderr}"
            return None
        if "--node" in sys.argv:
            result = network.run_command("verify", "--config", node.config_file)
            print_log("verify:", result.returncode, (result.stdout + result.stderr).strip())
            return "backup --base succeeds on a node that verify calls damaged" if result.returncode else None
        node.wipe()
        result = network.restore_node(node, increment)
        print_log("restore:", result.returncode, (result.stdout + result.stderr).strip())
        node.start()
        firm.require_ready()
        status = wait_until(lambda: (it := node.get_payment("rent")[0]) in (200, 404) and it, 20)
        require_value(status, "the lookup gets a definite answer")
        return (
            "backup --base exited with 0, but restore refuses that backup, and its queued payment gets 404"
            if status == 404
            else None
        )


run_reproduction(reproduce_bug)
