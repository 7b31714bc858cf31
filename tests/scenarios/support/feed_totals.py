"""The rule by which the manual tells clients to book the feed."""

import collections
from collections.abc import Iterable
from typing import Any

Event = dict[str, Any]
TotalKey = tuple[str, ...]


def find_total_key(event: Event) -> TotalKey | None:
    """Returns which running total `event` reports, if it moves money."""
    if event["type"] in ("payment.received", "payment.missing_range"):
        return "received", event["data"]["payer"]
    if event["type"] in ("payment.saved", "payment.unrecovered_range"):
        return "sent", event["data"]["payee"]
    return (event["type"],) if event["type"].startswith("account.") else None


def credit_events(events: Iterable[Event]) -> collections.Counter[TotalKey]:
    """Returns what a client has credited after `events`, which may span several readings of a feed."""
    credited: collections.Counter[TotalKey] = collections.Counter()
    for event in events:
        if key := find_total_key(event):
            credited[key] += max(0, int(event["data"]["total_minor"]) - credited[key])
    return credited
