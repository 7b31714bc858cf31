"""Checks the event feeds, their totals and the balances that follow from them."""

import collections
import itertools

from support.feed_totals import credit_events, find_total_key
from support.record_checker.state import (
    FINAL,
    PUBLIC_FIELDS,
    RANKS,
    SIGNS,
    describe_observation,
    format_clock,
    get_index,
    is_possible_duplicate,
)


def index_feeds(checker):
    checker.paid, checker.missing_ranges = collections.defaultdict(set), collections.defaultdict(list)
    checker.received, checker.final_indexes, checker.event_indexes, checker.sums = (
        [{} for _ in checker.members] for _ in range(4)
    )
    for page in checker.record["pages"]:
        for event in page["events"]:
            if (
                event["type"] in ("payment.received", "payment.details_received", "payment.saved")
                and event["data"]["id"]
            ):
                checker.paid[event["data"]["id"]].add(event["data"]["sequence"])
    for member, feeds in enumerate(checker.record.get("feeds", [])):
        feed, last_sequences, alert_type = feeds[0], collections.Counter(), "balance.restored"
        if any(other[: len(feed)] != feed[: len(other)] for other in feeds):
            checker.add_violation("nodes have different feeds", member)
        checker.sums[member] = [checker.record["opening_deposit"]]
        for index, event in enumerate(feed):
            kind, data = event["type"], event["data"]
            if checker.event_indexes[member].setdefault(event["id"], index) != index:
                checker.add_violation("event id repeats", member, event)
            checker.sums[member].append(
                checker.sums[member][-1] + SIGNS.get(kind, 0) * int(data.get("amount_minor", 0))
            )
            if kind in ("payment.received", "payment.missing_range"):
                if data.get("sequence", data.get("first_sequence")) <= last_sequences[data["payer"]]:
                    checker.add_violation(
                        "payments out of sequence order", member, event, last_sequences[data["payer"]]
                    )
                last_sequences[data["payer"]] = data.get("sequence", data.get("last_sequence"))
            if kind == "payment.missing_range":
                checker.missing_ranges[member, get_index(data["payer"])].append(
                    (data["first_sequence"], data["last_sequence"])
                )
            if kind in ("payment.received", "payment.details_received"):
                checker.received[member][get_index(data["payer"]), data["sequence"]] = data
                bodies = checker.record["payments"][data["id"]]["bodies"] if data["id"] else []
                if bodies and not any(
                    all({"payee": f"member-{member}", **data}.get(name) == body.get(name) for name in PUBLIC_FIELDS)
                    for body in bodies
                ):
                    checker.add_violation("payment arrives altered", member, event)
            if kind in ("payment.received", "payment.details_received", "payment.saved") and data["id"]:
                checker.paid[data["id"]].add(data["sequence"])
            if kind[8:] in FINAL and checker.final_indexes[member].setdefault(data["id"], index) != index:
                first = feed[checker.final_indexes[member][data["id"]]]
                if not is_possible_duplicate(first["data"]):
                    checker.add_violation("two final events for one id", first, event)
            if kind.startswith("balance."):
                if kind == alert_type:
                    checker.add_violation("alerts do not alternate", member, event)
                alert_type = kind
        reported_count = sum(event["type"] == "member.rolled_back" for event in feed)
        if reported_count > len(checker.rollback_times[member]):
            checker.add_violation(
                "rollback is reported without one",
                member,
                [event["timestamp"] for event in feed if event["type"] == "member.rolled_back"],
                list(map(format_clock, checker.rollback_times[member])),
            )


def check_feeds(checker):
    """Compares pages and balances with the final feed, and their positions with what was answered before they began."""
    known = [[] for _ in checker.members]
    for payment_id, observations in checker.observations.items():
        member = checker.record["payments"][payment_id]["member"]
        ends = [
            observation["end"]
            for observation in observations
            if observation["status"] in FINAL and not checker.has_rollback(member, observation["start"])
        ]
        if ends and payment_id in checker.final_indexes[member]:
            known[member].append((min(ends), checker.final_indexes[member][payment_id] + 1))
    positions = []
    for page in checker.record["pages"]:
        member, feed = page["member"], checker.record["feeds"][page["member"]][0]
        if checker.has_rollback(member, page["start"]):
            continue
        position = checker.event_indexes[member].get(page["previous_id"], -1) + 1
        if feed[position : position + len(page["events"])] != page["events"]:
            checker.add_violation(
                "page differs from the final feed",
                page["node"],
                format_clock(page["end"]),
                page["events"][:1],
                feed[position : position + 1],
            )
        elif page["events"]:
            known[member].append((page["end"], position + len(page["events"])))
        else:
            positions.append(("empty page before the end", page, position))
    for balance in checker.record["balances"]:
        member, figures = (
            balance["member"],
            {name[:-6]: int(value) for name, value in balance["body"].items() if name.endswith("_minor")},
        )
        surplus = figures["available"] - figures["queued"]
        if (
            figures["available"] != figures["saved"] - figures["pending_out"]
            or figures["shortfall"] != max(0, -surplus)
            or figures["saved_unsettled"] != figures["saved"] - figures["settled"]
            or figures["withdrawable"] != max(0, surplus)
            and member not in checker.record["closings"]
        ):
            checker.add_violation("balance breaks a formula", balance)
        next_id = checker.record["next_event_ids"].get((member, balance["body"]["cursor"]), "unanswered")
        if next_id == "unknown" and not checker.has_rollback(member, balance["start"]):
            checker.add_violation("cursor of a balance is unknown", balance)
        if next_id is None or next_id in checker.event_indexes[member]:
            position = checker.event_indexes[member].get(next_id, len(checker.sums[member]) - 1)
            if figures["saved"] - figures["unreported"] != checker.sums[member][position]:
                checker.add_violation(
                    "balance differs from the sum of the feed", balance, checker.sums[member][position]
                )
            if not checker.has_rollback(member, balance["start"]):
                positions.append(("stale balance", balance, position))
                known[member].append((balance["end"], position))
    for entries in known:
        entries.sort()
        for index in range(1, len(entries)):
            entries[index] = (entries[index][0], max(entries[index][1], entries[index - 1][1]))
    checker.known_positions = known
    for kind, call, position in positions:
        if position < (expected := checker.get_known_position(call["member"], call["start"])):
            checker.add_violation(kind, call["node"], format_clock(call["start"]), position, expected)


def check_totals(checker):
    """Each total is the sum of its events, and a client that credits the increases of every page gets the final sums."""
    for member, (feed, *_) in enumerate(checker.record["feeds"]):
        sums = collections.Counter()
        for event in feed:
            if key := find_total_key(event):
                sums[key] += int(event["data"]["amount_minor"])
                if int(event["data"]["total_minor"]) != sums[key]:
                    checker.add_violation("total is not the sum of its events", member, event, sums[key])
        pages = [page["events"] for page in checker.record["pages"] if page["member"] == member]
        if (credited := credit_events(itertools.chain(*pages, feed))) != sums:
            checker.add_violation("client credits another amount", member, credited - sums, sums - credited)


def check_restart_events(checker):
    """After an accepted payment is gone, the feed has a restart that no client had read while it existed."""
    first_read_times = {}
    for page in sorted(checker.record["pages"], key=lambda page: page["end"]):
        for event in page["events"]:
            first_read_times.setdefault((page["member"], event["id"]), page["end"])
    for payment_id, observations in checker.observations.items():
        member = checker.record["payments"][payment_id]["member"]
        for denial in observations:
            is_created = denial["is_replayed"] is False and denial["status"] in RANKS
            if denial["status"] != "not_found" and not is_created:
                continue
            starts = [it["start"] for it in observations if RANKS.get(it["status"]) and it["end"] < denial["start"]]
            if not starts:
                continue
            feed_ends = [
                checker.event_indexes[member].get(page["previous_id"], -1) + 1
                for page in checker.record["pages"]
                if page["member"] == member
                and not page["events"]
                and page["start"] > denial["end"]
                and not checker.has_rollback(member, page["start"])
            ]
            if not any(
                event["type"] == "member.restarted"
                and first_read_times.get((member, event["id"]), float("inf")) >= max(starts)
                for event in checker.record["feeds"][member][0][: min(feed_ends, default=None)]
            ):
                checker.add_violation("payment is lost without a restart event", describe_observation(denial))
