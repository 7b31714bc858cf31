"""With --confirm-rolled-back, a held pain.001 transaction is paid although one of its invoices was paid since the rollback."""

import time
import urllib.error

from payment_run_support import build_pain_file, create_id, run_check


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
    # The last invoices fit into neither the reference nor the memo.
    invoices = [f"RE-2026-{index:06}" for index in range(1, 41)]
    documents = "".join(f"<Strd><RfrdDocInf><Nb>{invoice}</Nb></RfrdDocInf></Strd>" for invoice in invoices)
    path = devnet.write_file(build_pain_file(("400.00", documents)).replace(">2026-01-05<", ">2999-01-05<"), "xml")
    devnet.run_command("pay", "--file", path, "--yes")
    devnet.run_command("backup", "--config", nodes[0]["config_file"], "--output-directory", backup_directory)
    devnet.run_command("devnet", "wipe", *location)
    for node in nodes:
        devnet.run_command("restore", "--config", node["config_file"], "--backup-directory", backup_directory)
    devnet.run_command("devnet", "restart", *location)
    wait_until_ready(devnet)
    devnet.run_command("pay", "--id", create_id(), "--payee", "member-1", "--amount", "10", "--invoice", invoices[-1])
    result = devnet.run_command("pay", "--file", path, "--confirm-rolled-back", "--dry-run")
    assert "is held" in result.stderr or "already submitted" in result.stderr, result.stderr
    if "invoice twice" not in result.stdout:
        yield f"the preview has no duplicate: {result.stdout}"


run_check(list_failures)
