# fixed:
# fixed: --returned-file
"""A client that skips known event ids has the member's statements, also if a settlement's file is lost before a rollback.

The member's backup precedes three statements. The ledger loses the file of the first, and the member is restored.
With `--returned-file`, the file is then put back, and the member is restored again. The client has read only the feed between
the two restores. `--control` keeps the file.
"""

from support.statements import *


def reproduce_bug() -> str | None:
    with create_cluster() as cluster:
        node = cluster.nodes[0]
        backup_directory = create_backup(cluster, node)
        for amount in (700, 50, 3):
            submit_saved_payment(node, f"payment-{amount}", "member-1", amount)
            last_number = settle_payments(node)
        known_events = require_value(node.read_feed(), "the feed is readable")
        settlement_file = pathlib.Path(cluster.ledger.data_directory, "settlements", "1.settlement")
        contents = settlement_file.read_bytes()
        if not IS_CONTROL:
            settlement_file.unlink()
        restore_member(cluster, 0, backup_directory)
        if "--returned-file" in sys.argv:
            require_value(wait_until(lambda: find_statement_event(node, last_number), 30), "the statement returns")
            known_events = require_value(node.read_feed(), "the feed is readable")
            settlement_file.write_bytes(contents)
            restore_member(cluster, 0, backup_directory)
        return find_statement_mismatch(node, known_events, last_number)


run_reproduction(reproduce_bug)
