"""With --confirm-rolled-back, the preview says that nothing new will be paid, and the run then pays every held row.

The warnings even say of each row that it "will not be paid again". --control restores a backup from before the first
run, so that the rows are forgotten instead of held.
"""

import json
import time
import urllib.error

from payment_run_support import IS_CONTROL, MissedPreconditionError, create_id, run_check

TOTAL_MINOR = 9000000


def wait_until_ready(devnet):
    deadline = time.monotonic() + 90
    while time.monotonic() < deadline:
        try:
            if devnet.call_api("/v1/status")["ready"]:
                return
        except (urllib.error.URLError, ConnectionError):
            pass
        time.sleep(0.5)
    raise TimeoutError("member 0 is not ready within 90 s")


def list_failures(devnet):
    location = ["--directory", devnet.root_directory / "net", "--node", "0"]
    nodes, backup_directory = devnet.manifest["members"][0]["nodes"], devnet.root_directory / "backup"
    backup_arguments = ["backup", "--config", nodes[0]["config_file"], "--output-directory", backup_directory]
    if IS_CONTROL:
        devnet.run_command(*backup_arguments)
    due_time = time.time() + 10
    due_text = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(due_time))
    rows = "".join(f"{create_id()},member-{index},30000.00,A-10{index},{due_text}\n" for index in (1, 2, 3))
    path = devnet.write_file("id,payee,amount,invoice,process_after\n" + rows, "csv")
    balance = devnet.get_saved_balance()
    devnet.run_command("pay", "--file", path, "--yes")
    if not IS_CONTROL:
        devnet.run_command(*backup_arguments)
    devnet.run_command("devnet", "wipe", *location)
    if time.time() >= due_time - 1:
        raise MissedPreconditionError("the rows became due before the disks were lost")
    for node in nodes:
        devnet.run_command("restore", "--config", node["config_file"], "--backup-directory", backup_directory)
    devnet.run_command("devnet", "restart", *location)
    wait_until_ready(devnet)
    time.sleep(max(0, due_time + 1 - time.time()))
    assert devnet.get_saved_balance() == balance
    arguments = ["pay", "--file", path, "--confirm-rolled-back"]
    preview = json.loads(devnet.run_command(*arguments, "--dry-run", "--json").stdout)
    result = devnet.run_command(*arguments, "--yes")
    print(result.stderr + result.stdout)
    assert balance - devnet.get_saved_balance() == TOTAL_MINOR
    if int(preview["new_minor"]) != TOTAL_MINOR or "nothing new will be paid" in result.stderr:
        yield f"the preview has new_minor {preview['new_minor']}, and the run paid {TOTAL_MINOR}"


run_check(list_failures)
