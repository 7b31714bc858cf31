# open:
"""A client that skips known event ids has the member's statements, also if a ledger restore returns a lost settlement file.

The ledger is backed up after three settlements, and loses `1.settlement`. A restored member gets one statement for periods 1 and 2.
The ledger is restored from its backup, which has `1.settlement` but not `0.omitted`, and the member is restored again.
With --control, only that file is copied from the backup.
"""

from support.statements import *


def reproduce_bug() -> str | None:
    with create_cluster() as cluster:
        node, ledger = cluster.nodes[0], cluster.ledger
        backup_directory = create_backup(cluster, node)
        for amount in (700, 50, 3):
            submit_saved_payment(node, f"payment-{amount}", "member-1", amount)
            last_number = settle_payments(node)
        ledger.kill()
        ledger_backup = shutil.copytree(ledger.data_directory, os.path.join(cluster.root_directory, "ledger-backup"))
        ledger.start()
        settlement_file = pathlib.Path(ledger.data_directory, "settlements", "1.settlement")
        settlement_file.unlink()
        restore_member(cluster, 0, backup_directory)
        require_value(wait_until(lambda: find_statement_event(node, last_number), 30), "the statement returns")
        known_events = require_value(node.read_feed(), "the feed is readable")
        if IS_CONTROL:
            shutil.copy(pathlib.Path(ledger_backup, "settlements", "1.settlement"), settlement_file)
        else:
            ledger.replace_disk(ledger_backup)
            result = cluster.run_command("ledger", "restore", "--config", ledger.config_file)
            require_value(result.returncode == 0, f"ledger restore: {result.stderr}")
            ledger.start()
        restore_member(cluster, 0, backup_directory)
        return find_statement_mismatch(node, known_events, last_number)


run_reproduction(reproduce_bug)
