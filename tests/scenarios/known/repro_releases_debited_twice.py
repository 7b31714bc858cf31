# fixed:
# fixed: --lost-settlements
"""After a restore, two releases of a closed account are debited once, although they return as one event.

The member is backed up and closes. It is then paid 5 while it is down, which the ledger releases too.
`--control` keeps it running meanwhile. With `--lost-settlements`, the ledger and its mirror lose their settlement files before the restore.
"""

from support.feed_totals import credit_events
from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster:
        node, payer = cluster.nodes[:2]

        def read_releases(expected_total):
            def list_releases():
                events = [event for event in node.read_feed() or [] if event["type"] == "account.released"]
                return sum(int(event["data"]["amount_minor"]) for event in events) == expected_total and events

            return require_value(wait_until(list_releases, 60, 0.5), f"the feed's releases sum to {expected_total}")

        backup_directory = create_backup(cluster, node)
        close_account(cluster, 0)
        known_events = read_releases(DEPOSIT)
        if not IS_CONTROL:
            node.kill()
        submit_saved_payment(payer, "late", "member-0", 5)
        require_value(
            wait_for_settlement(
                [payer], lambda: int(get_ledger_state(cluster)["data"][0]["withdrawn_minor"]) == DEPOSIT + 5, 60
            ),
            "the ledger releases the payment",
        )
        if IS_CONTROL:
            known_events = read_releases(DEPOSIT + 5)
        node.kill()
        if "--lost-settlements" in sys.argv:
            for server in (cluster.ledger.mirror, cluster.ledger):
                paths = list(pathlib.Path(server.data_directory).glob("settlements/*.settlement"))
                for path in require_value(paths, f"{server.name} has settlement files"):
                    path.unlink()
        restore_node(cluster, node, backup_directory)
        node.start()
        total = sum(credit_events(known_events + read_releases(DEPOSIT + 5)).values())
        if total != DEPOSIT + 5:
            return f"a client that follows total_minor debits {total} for releases of {DEPOSIT + 5}"


run_reproduction(reproduce_bug)
