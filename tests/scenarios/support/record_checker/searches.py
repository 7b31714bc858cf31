"""Checks search results against the feeds."""

import bisect
import collections

from support.record_checker.state import FINAL, PAID, RANKS, format_clock, parse_time


def check_searches(checker):
    def is_match(filters, row):
        counterparty = row["payee"] if row["direction"] == "outgoing" else row["payer"]
        return (
            all(row.get(name) == filters[name] for name in ("id", "shipment", "direction", "status") if name in filters)
            and filters.get("counterparty", counterparty) == counterparty
            and filters.get("since", 0) <= row["time"] < filters.get("until", float("inf"))
        )

    rows, accepted = [[] for _ in checker.members], collections.defaultdict(list)
    for member, feeds in enumerate(checker.record["feeds"]):
        for index, event in enumerate(feeds[0]):
            if (event["type"][8:] in FINAL or event["type"].endswith("received")) and event["data"]["id"]:
                rows[member].append(
                    dict(
                        event["data"],
                        index=index,
                        time=parse_time(event["timestamp"]),
                        direction="outgoing" if event["type"][8:] in FINAL else "incoming",
                    )
                )
    for payment_id, observations in checker.observations.items():
        payment = checker.record["payments"][payment_id]
        for key in (payment_id, payment["bodies"][0]["shipment"]):
            accepted[payment["member"], key].append(
                (payment_id, [observation for observation in observations if RANKS.get(observation["status"])])
            )
    rows_by_key = collections.defaultdict(list)
    for member in checker.members:
        rows[member].sort(key=lambda row: row["time"])
        for row in rows[member]:
            rows_by_key[member, row["id"]].append(row), rows_by_key[member, row["shipment"]].append(row)
    for search in checker.record["searches"]:
        member, filters = (
            search["member"],
            {
                name: parse_time(value) if name in ("since", "until") else value
                for name, value in search["filters"].items()
            },
        )
        detail, key = (
            (member, search["filters"], format_clock(search["start"]), format_clock(search["end"])),
            filters.get("id", filters.get("shipment")),
        )
        for row in search["rows"]:
            if not is_match(filters, dict(row, time=parse_time(row["timestamp"]))):
                checker.add_violation("row does not match the filters", *detail, row)
        expected = set()
        if not checker.has_rollback(member, search["start"]):
            position = checker.get_known_position(member, search["start"])
            candidates = (
                rows_by_key[member, key]
                if key
                else rows[member][
                    bisect.bisect_left(rows[member], filters.get("since", 0), key=lambda row: row["time"]) :
                ]
            )
            expected = {row["id"] for row in candidates if row["index"] < position and is_match(filters, row)}
        if key and filters.get("direction") != "incoming" and not {"status", "counterparty"} & set(filters):
            expected |= {
                payment_id
                for payment_id, observations in accepted[member, key]
                if any(
                    observation["end"] < search["start"]
                    and (
                        not checker.has_rollback(member, observation["start"], search["end"])
                        or "id" in filters
                        and observation["status"] in PAID
                    )
                    for observation in observations
                )
            }
        if missing := expected - {row["id"] for row in search["rows"]}:
            checker.add_violation("search omits a payment", *detail, len(missing), sorted(missing)[:5])
