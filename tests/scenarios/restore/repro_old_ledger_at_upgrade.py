# fixed:
# fixed: --restore
"""A ledger that has lost blocks exits and can recover, also at the first start after the upgrade.

Under 0.1.0 (KUPARI_OLD_BINARY), the ledger is backed up, and member 0 then deposits and spends the deposit. Everything is stopped
for the upgrade. The new ledger starts from the backup, and the nodes with their intact disks.
With --control, the ledger starts from that backup only after the upgraded nodes have fetched a block.
The latest directory is then put back. With --restore, `kupari ledger restore` runs instead.
"""

from support.restore import *


def reproduce_bug():
    old_binary = require_value(os.environ.get("KUPARI_OLD_BINARY"), "KUPARI_OLD_BINARY is set")
    with Cluster(
        old_binary,
        options=["--block-interval", "500ms", "--deposit", str(OPENING_DEPOSIT)],
        log_directory=os.environ.get("KUPARI_LOG_DIRECTORY"),
    ) as cluster:
        ledger, servers, payee = cluster.ledger, [cluster.ledger] + cluster.nodes, cluster.members[1][0]
        time.sleep(2)
        ledger.kill()
        backup_directory = shutil.copytree(ledger.data_directory, os.path.join(cluster.root_directory, "ledger-backup"))
        ledger.start()
        require_value(cluster.submit_deposit(0, 70_000, "deposit-1"), "the deposit succeeds")
        submit_saved_payment(cluster.members[0][0], "spends-deposit", 1, OPENING_DEPOSIT + 70_000)
        time.sleep(2)
        cluster.binary = os.path.abspath(os.environ["KUPARI_BINARY"])
        for server in servers:
            server.kill()
            server.binary = cluster.binary
        if IS_CONTROL:
            for server in servers:
                server.start()
            time.sleep(4)
        ledger.kill()
        latest_directory = shutil.copytree(ledger.data_directory, os.path.join(cluster.root_directory, "ledger-latest"))
        ledger.replace_both_copies(backup_directory)
        for server in servers:
            server.start()
        has_stopped = bool(wait_until(lambda: has_exited(ledger), 15))
        ledger.kill()
        restore_code = None
        if "--restore" in sys.argv:
            ledger.replace_both_copies(backup_directory)
            command = [cluster.binary, "ledger", "restore", "--config", ledger.config_file, "--forget-ids"]
            try:
                restore_code = subprocess.run(command, capture_output=True, timeout=30, check=False).returncode
            except subprocess.TimeoutExpired:
                return "ledger restore does not end within 30 s"
        else:
            ledger.replace_both_copies(latest_directory)
        ledger.start()

        def get_settled_balance():
            return int(
                (ledger.call_api("GET", "/v1/accounts").body.get("data") or [{}] * 2)[1].get("settled_minor", -1)
            )

        expected = 2 * OPENING_DEPOSIT + 70_000
        if not wait_for_settlement(cluster.nodes, lambda: get_settled_balance() == expected, 20) or not has_stopped:
            print("stall of the payee:", payee.get_status().get("settlement_stall"))
            return (
                f"the old ledger stopped: {has_stopped}; exit code of ledger restore: {restore_code}; "
                f"the payee has settled_minor {get_settled_balance()}, expected {expected}"
            )


run_reproduction(reproduce_bug)
