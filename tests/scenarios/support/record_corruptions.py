"""The self-test of record_checker: each corruption of a valid record must cause its violation."""

import itertools
import pickle
from collections.abc import Callable
from typing import Any

from support.record_checker import PAID, check_record, get_index

Fields = dict[str, Any]


def find_paid_observation(record: Fields) -> Fields:
    """Returns the latest answer that shows an id as paid whose payee has a `payment.received` for it."""
    received_ids = {
        event["data"]["id"] for feeds in record["feeds"] for event in feeds[0] if event["type"] == "payment.received"
    }
    observations = reversed(record["observations"])
    return next(call for call in observations if call["status"] in PAID and call["id"] in received_ids)


def add_answer(record: Fields, observation: Fields, start: float, kind: str = "get", **fields: object) -> None:
    """Adds a copy of `observation` at the time `start`, with `fields` in its view."""
    view = observation["view"] | fields
    changes = {"kind": kind, "status": view["status"], "view": view, "is_replayed": None, "sent": None}
    record["observations"].append(observation | changes | {"start": start, "end": start + 0.001})


def edit_payee_feeds(record: Fields, edit_feed: Callable[[list[Fields], Fields], None]) -> None:
    view = find_paid_observation(record)["view"]
    for feed in record["feeds"][get_index(view["payee"])]:
        for event in [event for event in feed if event["data"].get("id") == view["id"]]:
            edit_feed(feed, event)


def add_stale_read(record: Fields) -> None:
    observation = find_paid_observation(record)
    add_answer(record, observation, record["final_time"] + 1, status="settled")
    add_answer(record, observation, record["final_time"] + 2, status="queued", waiting_on=None)


def cancel_paid_id(record: Fields) -> None:
    add_answer(record, find_paid_observation(record), 0, "cancel", status="not_found")


def read_failure_before_rollback(record: Fields) -> None:
    observation = find_paid_observation(record)
    add_answer(record, observation, 0, status="cancelled")
    record["rollbacks"].append((record["payments"][observation["id"]]["member"], 1))


def remove_received_payment(record: Fields) -> None:
    edit_payee_feeds(record, list.remove)


def repeat_received_payment(record: Fields) -> None:
    edit_payee_feeds(
        record, lambda feed, event: feed.append(event | {"id": "repeat", "data": event["data"] | {"sequence": 10**12}})
    )


def remove_page_event(record: Fields) -> None:
    events, start = record["feeds"][0][0], record["final_time"]
    record["pages"].append(
        {"member": 0, "node": "0.0", "start": start, "end": start, "previous_id": None, "events": events[0:3:2]}
    )


def change_balance(record: Fields) -> None:
    for balance in record["balances"]:
        balance["body"]["unreported_minor"] = str(int(balance["body"]["unreported_minor"]) + 1)


def remove_search_row(record: Fields) -> None:
    payment_id = find_paid_observation(record)["id"]
    for search in record["searches"]:
        search["rows"] = [row for row in search["rows"] if row["id"] != payment_id]


def remove_statement_entry(record: Fields) -> None:
    next(export for export in record["statements"] if export["body"]["entries"])["body"]["entries"].pop()


def renumber_statement_after_rollback(record: Fields) -> None:
    """Makes a payment name a lost settlement in place of its statement, with a rollback before both answers."""
    numbers = {
        entry.get("id"): export["number"]
        for export in record["statements"]
        for entry in export["body"]["entries"]
        if export["start"] > record["final_time"] and export["number"] > 1 and entry["direction"] == "outgoing"
    }
    observation = next(call for call in record["observations"] if call["status"] in PAID and call["id"] in numbers)
    member, lost_number = record["payments"][observation["id"]]["member"], numbers[observation["id"]] - 1
    for feed in itertools.chain(*record["feeds"]):
        feed[:] = [event for event in feed if event["data"].get("number") != lost_number]
    add_answer(record, observation, record["final_time"], status="settled", statement=lost_number)
    record["rollbacks"].append((member, 1))


def raise_total(record: Fields) -> None:
    def raise_event_total(feed: list[Fields], event: Fields) -> None:
        event["data"]["total_minor"] = str(10**30)

    edit_payee_feeds(record, raise_event_total)


def lose_payment_silently(record: Fields) -> None:
    observation = find_paid_observation(record)
    member = record["payments"][observation["id"]]["member"]
    add_answer(record, observation, 0, status="queued", waiting_on=None)
    record["rollbacks"].append((member, 1))
    add_answer(record, observation, 2, status="not_found")
    for feed in record["feeds"][member]:
        feed[:] = [event for event in feed if event["type"] != "member.restarted"]


def create_funds(record: Fields) -> None:
    record["accounts"][-1]["forfeited_minor"] = "1"


def repeat_deposit(record: Fields) -> None:
    account = record["final_accounts"]["data"][0]
    requested_amount = sum(deposit["amount"] for deposit in record["deposits"] if deposit["member"] == 0)
    account["deposited_minor"] = str(record["opening_deposit"] + requested_amount + 1)


def expire_early(record: Fields) -> None:
    add_answer(record, find_paid_observation(record), 0, status="expired")


def change_statement_before_rollback(record: Fields) -> None:
    """Gives an export a later opening, although the feed has discarded no statement."""
    export = record["statements"][0]
    export["body"]["summary"]["opened_at"] = export["body"]["summary"]["settled_at"]
    record["rollbacks"].append((export["member"], export["end"]))


CORRUPTIONS = [
    (add_stale_read, "status moves backwards"),
    (cancel_paid_id, "failed id is paid"),
    (read_failure_before_rollback, "failed id is paid", "failed payment is paid after a rollback"),
    (remove_received_payment, "saved payment does not reach its payee"),
    (repeat_received_payment, "paid twice"),
    (remove_page_event, "page differs from the final feed"),
    (change_balance, "balance differs from the sum of the feed"),
    (remove_search_row, "search omits a payment"),
    (remove_statement_entry, "entries do not sum to the closing"),
    (renumber_statement_after_rollback, "payment names another statement"),
    (change_statement_before_rollback, "figures change"),
    (raise_total, "total is not the sum of its events", "client credits another amount"),
    (lose_payment_silently, "payment is lost without a restart event"),
    (create_funds, "funds are not conserved"),
    (repeat_deposit, "wrong sum of deposits"),
    (expire_early, "expired early"),
]


def list_undetected_corruptions(record: Fields) -> list[str]:
    """Returns the names of the corruptions that the checker misses. `record` is complete, and has no violation."""
    encoded_record, names = pickle.dumps(record), []
    for corrupt_record, *expected_kinds in CORRUPTIONS:
        corrupt_record(copy := pickle.loads(encoded_record))
        kinds = {kind.removesuffix(" across a rollback") for kind, _ in check_record(copy)}
        if not kinds.issuperset(expected_kinds):
            names.append(corrupt_record.__name__)
    return names
