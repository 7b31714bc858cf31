"""A statement keeps its figures, or is discarded and gets a new event, if its member is restored some time after a restore of the ledger.

The ledger's backup precedes statement 1, and statement 2 follows the ledger's restore. The member's backup precedes both.
With `--control`, the ledger is only restarted.
"""

from support.statements import *


def reproduce_bug():
    with create_cluster() as cluster:
        node, ledger = cluster.members[0][0], cluster.ledger
        member_backup = create_backup(cluster, node)
        stop_server(ledger)
        ledger_backup = shutil.copytree(ledger.data_directory, os.path.join(cluster.root_directory, "ledger-backup"))
        ledger.start()
        submit_saved_payment(node, "first", "member-1", 700)
        settle_payments(node)
        ledger.kill()
        if not IS_CONTROL:
            ledger.replace_both_copies(ledger_backup)
            result = cluster.run_command("ledger", "restore", "--config", ledger.config_file)
            require_value(result.returncode == 0, f"ledger restore: {result.stderr}")
        ledger.start()
        submit_saved_payment(node, "second", "member-1", 50)
        require_value(wait_for_settlement([node], lambda: get_payment(node, "second").get("statement")), "it settles")
        number = get_payment(node, "second")["statement"]
        known_events = require_value(node.read_feed(), "the feed is readable")

        restore_member(cluster, 0, member_backup)
        return find_statement_mismatch(node, known_events, number)


run_reproduction(reproduce_bug)
