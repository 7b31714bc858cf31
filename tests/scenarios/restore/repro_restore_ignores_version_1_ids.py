"""`kupari ledger restore` keeps the deposit ids of a ledger backup that 0.1.0 (KUPARI_OLD_BINARY) wrote.

One deposit is made under 0.1.0, and 1,024 credits after the upgrade. So every id is in the backup or among the latest 1,024.
With --control, the backup is taken just after the upgrade instead of just before it.
"""

from support.restore import *


def reproduce_bug():
    old_binary = require_value(os.environ.get("KUPARI_OLD_BINARY"), "KUPARI_OLD_BINARY is set")
    with Cluster(old_binary, options=["--block-interval", "100ms", "--replicas", "1"]) as cluster:
        ledger, servers = cluster.ledger, [cluster.ledger] + cluster.nodes
        backup_directory = os.path.join(cluster.root_directory, "ledger-backup")
        require_value(cluster.submit_deposit(0, 70_000, "deposit-1"), "the deposit succeeds")
        for server in servers:
            server.kill()
        if not IS_CONTROL:
            shutil.copytree(ledger.data_directory, backup_directory)
        cluster.binary = os.path.abspath(os.environ["KUPARI_BINARY"])
        for server in servers:
            server.binary = cluster.binary
            server.start()
        require_value(cluster.wait_until_ready(cluster.nodes, 60), "every node is ready after the upgrade")
        time.sleep(1)
        deposited = cluster.get_account(0)["deposited_minor"]
        require_value(
            cluster.submit_deposit(0, 70_000, "deposit-1") and cluster.get_account(0)["deposited_minor"] == deposited,
            "the upgrade keeps the id",
        )
        if IS_CONTROL:
            ledger.kill()
            shutil.copytree(ledger.data_directory, backup_directory)
            ledger.start()

        submit_devnet_credits(cluster, 1_024)
        time.sleep(1)
        ledger.replace_both_copies(backup_directory)

        def restore_ledger(*options):
            return subprocess.run(
                [cluster.binary, "ledger", "restore", "--config", ledger.config_file, *options],
                capture_output=True,
                text=True,
                timeout=40,
                check=False,
            )

        result = restore_ledger()
        if result.returncode != 0:
            print(result.stderr.strip().splitlines()[-1])
            require_value(restore_ledger("--forget-ids").returncode == 0, "the restore succeeds with --forget-ids")
        ledger.start()
        require_value(cluster.submit_deposit(0, 70_000, "deposit-1"), "the repeated deposit is answered")
        difference = int(cluster.get_account(0)["deposited_minor"]) - int(deposited)
        if result.returncode != 0 or difference:
            return f"the restore exited with {result.returncode} although the backup has the id, and the repeated deposit moved {difference} again"


run_reproduction(reproduce_bug)
