"""After a restore, two deposits that 1,024 later transfers follow are credited once, although they return as one event.

The member deposits once after its backup, and once more while it is down. `--control` omits the later transfers.
"""

from concurrent.futures import ThreadPoolExecutor

from support.feed_totals import credit_events
from support.prelude import *

RECENT_TRANSFER_COUNT = 1024


def reproduce_bug():
    with create_cluster(block_interval="200ms") as cluster:
        node = cluster.nodes[0]

        def read_deposits(expected_total):
            def list_deposits():
                events = [event for event in node.read_feed() if event["type"] == "account.deposited"]
                return sum(int(event["data"]["amount_minor"]) for event in events) == expected_total and events

            return require_value(wait_until(list_deposits, 60, 0.5), f"the feed's deposits sum to {expected_total}")

        backup_directory = create_backup(cluster, node)
        require_value(cluster.submit_deposit(0, 1000, "first"), "the first deposit succeeds")
        known_events = read_deposits(1000)
        node.kill()
        require_value(cluster.submit_deposit(0, 20, "second"), "the second deposit succeeds")
        with ThreadPoolExecutor(24) as executor:
            numbers = range(0 if IS_CONTROL else RECENT_TRANSFER_COUNT)
            results = executor.map(lambda number: cluster.submit_deposit(1 + number % 3, 1, f"d-{number}"), numbers)
            require_value(all(results), "the other members' deposits succeed")
        restore_member(cluster, 0, backup_directory)
        total = sum(credit_events(known_events + read_deposits(1020)).values())
        if total != 1020:
            return f"a client that follows total_minor credits {total} for deposits of 1020"


run_reproduction(reproduce_bug)
