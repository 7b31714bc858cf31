"""After a restore, the feed reports known money under a new event id.

The member deposits once after its backup, and once more while it is down. `--control` restarts it with its intact disk.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster:
        node, amounts_by_id = cluster.nodes[0], {}

        def read_deposits(expected_total):
            require_value(
                wait_until(
                    lambda: (
                        sum(int(data["amount_minor"]) for data in list_events(node, "account.deposited")) % DEPOSIT
                        == expected_total
                    ),
                    20,
                    0.5,
                ),
                f"the feed's deposits sum to {expected_total}",
            )
            deposits = {
                event["id"]: int(event["data"]["amount_minor"])
                for event in node.read_feed()
                if event["type"] == "account.deposited"
            }
            print_log(deposits)
            amounts_by_id.update({**deposits, **amounts_by_id})

        backup_directory = create_backup(cluster, node)
        require_value(cluster.submit_deposit(0, 1000, "first"), "the first deposit succeeds")
        read_deposits(1000)
        node.kill()
        require_value(cluster.submit_deposit(0, 20, "second"), "the second deposit succeeds")
        start_member(cluster, 0) if IS_CONTROL else restore_member(cluster, 0, backup_directory)
        read_deposits(1020)
        total = sum(amounts_by_id.values()) % DEPOSIT
        if total != 1020:
            return f"a client that skips known event ids credits {total} for deposits of 1020"


run_reproduction(reproduce_bug)
