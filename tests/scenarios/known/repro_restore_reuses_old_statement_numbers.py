# fixed:
# open: --unique-numbers
"""A restore of the ledger from views of 0.1.0 gives a statement's number to another period, without `statement.discarded`.

Needs KUPARI_OLD_BINARY. Under 0.1.0, the ledger is backed up after statement 1, and loses its disk after statement 3. The network
upgrades and restores the ledger. With --control, the disk is lost only after the upgraded nodes have fetched a block.
--unique-numbers does not accept a reused number even with that event.
"""

from support.operator_commands import *
from support.steps import settle_payments


def list_figures(node):
    statements = node.call_api("GET", "/v1/statements", timeout=10).body.get("data", [])
    return {row["number"]: (row["opening_minor"], row["closing_minor"]) for row in statements}


def reproduce_bug():
    options = ["--replicas", "1", "--block-interval", "500ms", "--deposit", str(DEPOSIT)]
    with Cluster(os.environ["KUPARI_OLD_BINARY"], options=[*options, "--settlement-interval", "9999h"]) as cluster:
        node, ledger, backup_directory = cluster.nodes[0], cluster.ledger, cluster.root_directory + "/ledger-backup"
        for index in range(3):
            submit_saved_payment(node, f"payment-{index}", "member-1", 100)
            settle_payments(node)
            if index == 0:
                stop_server(ledger)
                shutil.copytree(ledger.data_directory, backup_directory)
                ledger.start()
                require_value(wait_until(lambda: list_figures(node), 15), "the ledger answers")
        expected = list_figures(node)
        time.sleep(2)
        if IS_CONTROL:
            upgrade_servers(cluster, [ledger] + cluster.nodes)
            require_value(wait_until(lambda: list_figures(node) == expected, 20), "the statements are copied")
        ledger.replace_disk(backup_directory)
        upgrade_servers(cluster, cluster.nodes)
        result = cluster.run_command("ledger", "restore", "--config", ledger.config_file)
        require_value(result.returncode == 0, f"ledger restore: {result.stderr}")
        upgrade_servers(cluster, [ledger])
        require_value(cluster.wait_until_ready(cluster.nodes, 30), "the upgraded nodes are ready")
        submit_saved_payment(node, "later", "member-1", 7)
        closing = str(DEPOSIT - 307)
        require_value(
            wait_for_settlement([node], lambda: any(row[1] == closing for row in list_figures(node).values())),
            "the later payment is in a statement",
        )
        actual = list_figures(node)
        is_changed = any(actual.get(number, row) != row for number, row in expected.items())
        if is_changed and ("--unique-numbers" in sys.argv or not list_events(node, "statement.discarded")):
            return f"(opening_minor, closing_minor) by statement number was {expected}, and is now {actual}"


run_reproduction(reproduce_bug)
