"""The record, its indexes and the violations found so far."""

import bisect
import collections
import datetime

FAILED, PAID = ("refused", "cancelled", "expired"), ("saved", "settled")
FINAL = FAILED + PAID
RANKS = {
    "not_found": 0,
    "queued": 1,
    "pending": 2,
    "saved": 3,
    "settled": 4,
    "refused": 5,
    "cancelled": 5,
    "expired": 5,
}
SIGNS = {
    "payment.received": 1,
    "payment.missing_range": 1,
    "account.deposited": 1,
    "payment.saved": -1,
    "payment.unrecovered_range": -1,
    "account.released": -1,
}
PUBLIC_FIELDS = ("payee", "amount_minor", "reference", "shipment", "memo")


def parse_time(text):
    return datetime.datetime.fromisoformat(text).timestamp()


def format_clock(timestamp):
    return datetime.datetime.fromtimestamp(timestamp, datetime.UTC).strftime("%H:%M:%S.%f")[:-3]


def get_index(name):
    return int(name[7:]) if name != "ledger" else None


def is_possible_duplicate(view):
    return view.get("refusal_reason") == "possible_duplicate"


def describe_observation(observation):
    view = observation["view"]
    values = [observation[name] for name in ("id", "kind", "node", "status")] + [
        view.get(name) for name in ("payee", "sequence", "waiting_on", "refusal_reason")
    ]
    return (
        " ".join(str(value) for value in values if value)
        + f" [{format_clock(observation['start'])}, {format_clock(observation['end'])}]"
    )


class Checker:
    def __init__(self, record):
        self.record, self.violations = record, list(record["violations"])
        self.members = range(record["member_count"])
        self.rollback_times = [
            [time for index, time in record["rollbacks"] if index == member] for member in self.members
        ]
        self.observations = collections.defaultdict(list)
        for observation in record["observations"]:
            self.observations[observation["id"]].append(observation)
        for page in record["pages"]:
            for event in page["events"]:
                if event["type"][8:] in FINAL:
                    self.add_view("event", page["node"], page["start"], page["end"], event["data"])
        for search in record["searches"]:
            for row in search["rows"]:
                if row["direction"] == "outgoing" and row["id"]:
                    self.add_view("search", str(search["member"]), search["start"], search["end"], row)

    def add_view(self, kind, node, start, end, view):
        self.observations[view["id"]].append(
            {
                "id": view["id"],
                "kind": kind,
                "node": node,
                "start": start,
                "end": end,
                "status": view["status"],
                "view": view,
                "sent": None,
                "is_replayed": None,
            }
        )

    def add_violation(self, kind, *detail):
        self.violations.append((kind, detail))

    def has_rollback(self, member, start=0, end=float("inf")):
        return any(start - 0.2 <= time <= end + 0.2 for time in self.rollback_times[member])

    def get_known_position(self, member, time):
        index = bisect.bisect(self.known_positions[member], (time, 0))
        return self.known_positions[member][index - 1][1] if index else 0
