"""What a client makes of the statements in a feed that it reads again."""

from support.operator_commands import *
from support.steps import settle_payments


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


def find_statement_mismatch(node, known_events: list[dict], last_number: int) -> str | None:
    """Waits for statement `last_number`, and describes how a client with `known_events` then differs from a new one."""
    require_value(wait_until(lambda: find_statement_event(node, last_number), 30), "the statement returns")
    events = require_value(node.read_feed(), "the feed is readable")
    statements, expected = list_client_statements(known_events + events), list_client_statements(events)
    if statements != expected:
        return f"a client that has read the feed again has {statements}, expected {expected}"
    return None
