"""A statement keeps its figures, or is discarded and gets a new event, if its member is restored some time after a restore of the ledger.

The ledger's backup precedes statement 1, and statement 2 follows the ledger's restore. The member's backup precedes both.
With `--control`, the ledger is only restarted.
"""

from operator_support import *
from scenario import settle_payments


def list_client_statements(events):
    """Returns the statements that a client keeps if it skips the `events` whose ids it knows."""
    statements, known_ids = [], set()
    for event in events:
        if event["id"] not in known_ids and event["type"] == "statement.created":
            statements.append(event["data"])
        if event["id"] not in known_ids and event["type"] == "statement.discarded":
            statements = [it for it in statements if it["number"] < event["data"]["first_number"]]
        known_ids.add(event["id"])
    return statements


def find_statement_event(node, number):
    events = node.read_feed() or []
    return next((it for it in events if it["type"] == "statement.created" and it["data"]["number"] == number), None)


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
            ledger.replace_disk(ledger_backup)
            result = cluster.run_command("ledger", "restore", "--config", ledger.config_file)
            require_value(result.returncode == 0, f"ledger restore: {result.stderr}")
        ledger.start()
        submit_saved_payment(node, "second", "member-1", 50)
        require_value(wait_for_settlement([node], lambda: get_payment(node, "second").get("statement")), "it settles")
        number = get_payment(node, "second")["statement"]
        known_events = require_value(node.read_feed(), "the feed is readable")

        restore_member(cluster, 0, member_backup)
        require_value(wait_until(lambda: find_statement_event(node, number), 30), "the statement returns")
        events = require_value(node.read_feed(), "the feed is readable")
        statements, expected = list_client_statements(known_events + events), list_client_statements(events)
        if statements != expected:
            return f"a client that has read the feed again has {statements}, expected {expected}"


run_reproduction(reproduce_bug)
