"""Checks a record of recorded_workload.py. An exemption applies only to two observations with a rollback of that member between them."""

import bisect
import collections
import datetime
import itertools

from support.feed_totals import credit_events, find_total_key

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

    def check_answer(self, payment, observation):
        view, status, sent, kind = (observation[name] for name in ("view", "status", "sent", "kind"))
        member, text = payment["member"], describe_observation(observation)
        if status == "id_conflict" and len(payment["bodies"]) == 1:
            self.add_violation("conflict for an unchanged repeat", text, view)
        if status not in RANKS and status not in ("id_conflict", "not_cancellable"):
            self.add_violation("error for a valid request", text)
        if not RANKS.get(status):
            return
        body = payment["bodies"][0]
        if view["id"] != observation["id"] or not any(
            all(view.get(name) == other.get(name) for name in PUBLIC_FIELDS)
            for other in ([sent] if sent else payment["bodies"])
        ):
            self.add_violation("answer has other fields", text, view, sent)
        if kind == "submit" and observation["http_status"] != (
            201 if status in PAID else 200 if status in FAILED else 202
        ):
            self.add_violation("wrong HTTP status", text)
        if (
            kind == "cancel"
            and (status not in FAILED or is_possible_duplicate(view))
            and observation["id"] in self.paid
        ):
            self.add_violation("200 from a cancellation of a paid id", text)
        if (
            status in ("pending", *PAID)
            and "process_after" in body
            and observation["end"] < parse_time(body["process_after"]) - 0.5
        ):
            self.add_violation("paid early", text, body["process_after"])
        if status == "expired" and (
            "expires_at" not in body or observation["end"] < parse_time(body["expires_at"]) - 0.5
        ):
            self.add_violation("expired early", text, body.get("expires_at"))
        if status == "cancelled" and (payment["cancel_time"] or float("inf")) > observation["end"]:
            self.add_violation("cancelled without a request", text)
        reason = view.get("refusal_reason")
        if (
            reason == "insufficient_funds"
            and "on_insufficient_funds" not in body
            or reason == "account_closed"
            and member not in self.record["closings"]
        ):
            self.add_violation("refused without a cause", text)
        if (
            is_possible_duplicate(view) or view.get("waiting_on") in ("recovery", "confirmation")
        ) and not self.has_rollback(member, 0, observation["end"]):
            self.add_violation("held without a rollback", text)

    def check_transition(self, payment, earlier, later):
        """`earlier` was answered before `later` was sent."""
        member, before, after = payment["member"], earlier["status"], later["status"]
        old_view, new_view = earlier["view"], later["view"]
        detail = (describe_observation(earlier), describe_observation(later))
        if later["kind"] in ("search", "event") and is_possible_duplicate(new_view) and before in PAID:
            return  # The history keeps the refused retry beside the recovered payment.
        if self.has_rollback(member, earlier["start"], later["end"]):
            if before in PAID and (after == "not_found" or after in FAILED and not is_possible_duplicate(new_view)):
                self.add_violation("saved payment is denied after a rollback", *detail)
            if before in FAILED and not is_possible_duplicate(old_view) and after in ("pending", *PAID):
                self.add_violation("failed payment is paid after a rollback", *detail, payment["confirm_times"])
        elif later["kind"] == "event":
            pass
        elif is_possible_duplicate(old_view) and after in PAID:
            self.add_violation("refused as possible_duplicate, then saved", *detail)
        elif before == "pending" and (after == "queued" or after in FAILED):
            self.add_violation(
                "pending moves backwards" + " in a closing" * (member in self.record["closings"]), *detail
            )
        elif (
            RANKS[after] < RANKS[before]
            or after in FAILED
            and before in PAID
            or before in FAILED
            and (before, old_view.get("refusal_reason")) != (after, new_view.get("refusal_reason"))
        ):
            self.add_violation("status moves backwards", *detail)
        elif any(
            None not in (old_view.get(name), new_view.get(name)) and old_view[name] != new_view[name]
            for name in ("sequence", "statement", "settled_at")
        ):
            self.add_violation("sequence or statement changes", *detail)
        elif (
            None not in (old_view.get("accepted_at"), new_view.get("accepted_at"))
            and old_view["accepted_at"] != new_view["accepted_at"]
        ):
            self.add_violation(
                "accepted_at changes" + " in a recovery" * (old_view["waiting_on"] == "recovery"), *detail
            )

    def check_payments(self):
        for payment_id, observations in self.observations.items():
            payment = self.record["payments"][payment_id]
            member, body = payment["member"], payment["bodies"][0]
            for observation in observations:
                self.check_answer(payment, observation)
            ranked = [observation for observation in observations if observation["status"] in RANKS]
            by_end, latest = collections.deque(sorted(ranked, key=lambda observation: observation["end"])), {}
            for later in sorted(ranked, key=lambda observation: observation["start"]):
                while by_end and by_end[0]["end"] < later["start"]:
                    earlier = by_end.popleft()
                    if not (earlier["kind"] in ("search", "event") and is_possible_duplicate(earlier["view"])):
                        latest[earlier["status"]] = earlier
                for earlier in latest.values():
                    self.check_transition(payment, earlier, later)
            firsts = sorted(
                (observation for observation in ranked if observation["is_replayed"] is False),
                key=lambda observation: observation["start"],
            )
            for first, second in itertools.pairwise(firsts):
                if not self.has_rollback(member, first["start"], max(first["end"], second["end"])):
                    self.add_violation("accepted twice", describe_observation(first), describe_observation(second))
            if (
                len(
                    {observation["view"]["sequence"] for observation in ranked if observation["status"] in PAID}
                    | self.paid.get(payment_id, set())
                )
                > 1
            ):
                self.add_violation(
                    "paid twice",
                    [describe_observation(observation) for observation in ranked],
                    self.paid.get(payment_id),
                )
            if "feeds" not in self.record:
                continue
            for observation in ranked:
                is_denied = (
                    observation["status"] in FAILED
                    and not is_possible_duplicate(observation["view"])
                    or observation["kind"] == "cancel"
                    and observation["status"] == "not_found"
                )
                if is_denied and payment_id in self.paid:
                    self.add_violation(
                        "failed id is paid" + " across a rollback" * self.has_rollback(member, payment["created"]),
                        describe_observation(observation),
                    )
                    break
            queued_times = [
                observation["start"]
                for observation in ranked
                if observation["status"] == "queued"
                and observation["view"]["waiting_on"] not in ("recovery", "confirmation")
            ]
            if (
                payment_id in self.paid
                and "expires_at" in body
                and max(queued_times, default=0) > parse_time(body["expires_at"]) + 1
            ):
                self.add_violation(
                    "queued after expires_at, then paid",
                    payment_id,
                    body["expires_at"],
                    format_clock(max(queued_times)),
                )
            durable = [
                observation
                for observation in ranked
                if RANKS[observation["status"]] and not self.has_rollback(member, observation["start"])
            ]
            if durable and payment_id not in self.final_indexes[member]:
                self.add_violation("accepted payment has no final event", describe_observation(durable[-1]))
            for observation in ranked:
                view = observation["view"]
                if observation["status"] in PAID and view["payee"] != "ledger":
                    received = self.received[get_index(view["payee"])].get((member, view["sequence"]))
                    is_in_range = any(
                        first <= view["sequence"] <= last
                        for first, last in self.missing_ranges[get_index(view["payee"]), member]
                    )
                    if (
                        not received
                        and not is_in_range
                        or received
                        and (
                            received["amount_minor"] != view["amount_minor"] or received["id"] not in (None, payment_id)
                        )
                    ):
                        self.add_violation(
                            "saved payment does not reach its payee", describe_observation(observation), received
                        )
                    elif not (received and received["id"]) and not self.has_rollback(member, payment["created"]):
                        self.add_violation("details never arrive", describe_observation(observation))
                    elif (
                        payment_id not in self.final_indexes[member]
                        and received
                        and received["id"]
                        and not self.has_rollback(get_index(view["payee"]), payment["created"])
                    ):
                        self.add_violation(
                            "id does not return from a payee that has it", describe_observation(observation)
                        )
                    break

    def index_feeds(self):
        self.paid, self.missing_ranges = collections.defaultdict(set), collections.defaultdict(list)
        self.received, self.final_indexes, self.event_indexes, self.sums = (
            [{} for _ in self.members] for _ in range(4)
        )
        for page in self.record["pages"]:
            for event in page["events"]:
                if (
                    event["type"] in ("payment.received", "payment.details_received", "payment.saved")
                    and event["data"]["id"]
                ):
                    self.paid[event["data"]["id"]].add(event["data"]["sequence"])
        for member, feeds in enumerate(self.record.get("feeds", [])):
            feed, last_sequences, alert_type = feeds[0], collections.Counter(), "balance.restored"
            if any(other[: len(feed)] != feed[: len(other)] for other in feeds):
                self.add_violation("nodes have different feeds", member)
            self.sums[member] = [self.record["opening_deposit"]]
            for index, event in enumerate(feed):
                kind, data = event["type"], event["data"]
                if self.event_indexes[member].setdefault(event["id"], index) != index:
                    self.add_violation("event id repeats", member, event)
                self.sums[member].append(self.sums[member][-1] + SIGNS.get(kind, 0) * int(data.get("amount_minor", 0)))
                if kind in ("payment.received", "payment.missing_range"):
                    if data.get("sequence", data.get("first_sequence")) <= last_sequences[data["payer"]]:
                        self.add_violation(
                            "payments out of sequence order", member, event, last_sequences[data["payer"]]
                        )
                    last_sequences[data["payer"]] = data.get("sequence", data.get("last_sequence"))
                if kind == "payment.missing_range":
                    self.missing_ranges[member, get_index(data["payer"])].append(
                        (data["first_sequence"], data["last_sequence"])
                    )
                if kind in ("payment.received", "payment.details_received"):
                    self.received[member][get_index(data["payer"]), data["sequence"]] = data
                    bodies = self.record["payments"][data["id"]]["bodies"] if data["id"] else []
                    if bodies and not any(
                        all({"payee": f"member-{member}", **data}.get(name) == body.get(name) for name in PUBLIC_FIELDS)
                        for body in bodies
                    ):
                        self.add_violation("payment arrives altered", member, event)
                if kind in ("payment.received", "payment.details_received", "payment.saved") and data["id"]:
                    self.paid[data["id"]].add(data["sequence"])
                if kind[8:] in FINAL and self.final_indexes[member].setdefault(data["id"], index) != index:
                    first = feed[self.final_indexes[member][data["id"]]]
                    if not is_possible_duplicate(first["data"]):
                        self.add_violation("two final events for one id", first, event)
                if kind.startswith("balance."):
                    if kind == alert_type:
                        self.add_violation("alerts do not alternate", member, event)
                    alert_type = kind
            reported_count = sum(event["type"] == "member.rolled_back" for event in feed)
            if reported_count > len(self.rollback_times[member]):
                self.add_violation(
                    "rollback is reported without one",
                    member,
                    [event["timestamp"] for event in feed if event["type"] == "member.rolled_back"],
                    list(map(format_clock, self.rollback_times[member])),
                )

    def check_feeds(self):
        """Compares pages and balances with the final feed, and their positions with what was answered before they began."""
        known = [[] for _ in self.members]
        for payment_id, observations in self.observations.items():
            member = self.record["payments"][payment_id]["member"]
            ends = [
                observation["end"]
                for observation in observations
                if observation["status"] in FINAL and not self.has_rollback(member, observation["start"])
            ]
            if ends and payment_id in self.final_indexes[member]:
                known[member].append((min(ends), self.final_indexes[member][payment_id] + 1))
        positions = []
        for page in self.record["pages"]:
            member, feed = page["member"], self.record["feeds"][page["member"]][0]
            if self.has_rollback(member, page["start"]):
                continue
            position = self.event_indexes[member].get(page["previous_id"], -1) + 1
            if feed[position : position + len(page["events"])] != page["events"]:
                self.add_violation(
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
        for balance in self.record["balances"]:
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
                and member not in self.record["closings"]
            ):
                self.add_violation("balance breaks a formula", balance)
            next_id = self.record["next_event_ids"].get((member, balance["body"]["cursor"]), "unanswered")
            if next_id == "unknown" and not self.has_rollback(member, balance["start"]):
                self.add_violation("cursor of a balance is unknown", balance)
            if next_id is None or next_id in self.event_indexes[member]:
                position = self.event_indexes[member].get(next_id, len(self.sums[member]) - 1)
                if figures["saved"] - figures["unreported"] != self.sums[member][position]:
                    self.add_violation("balance differs from the sum of the feed", balance, self.sums[member][position])
                if not self.has_rollback(member, balance["start"]):
                    positions.append(("stale balance", balance, position))
                    known[member].append((balance["end"], position))
        for entries in known:
            entries.sort()
            for index in range(1, len(entries)):
                entries[index] = (entries[index][0], max(entries[index][1], entries[index - 1][1]))
        self.known_positions = known
        for kind, call, position in positions:
            if position < (expected := self.get_known_position(call["member"], call["start"])):
                self.add_violation(kind, call["node"], format_clock(call["start"]), position, expected)

    def check_totals(self):
        """Each total is the sum of its events, and a client that credits the increases of every page gets the final sums."""
        for member, (feed, *_) in enumerate(self.record["feeds"]):
            sums = collections.Counter()
            for event in feed:
                if key := find_total_key(event):
                    sums[key] += int(event["data"]["amount_minor"])
                    if int(event["data"]["total_minor"]) != sums[key]:
                        self.add_violation("total is not the sum of its events", member, event, sums[key])
            pages = [page["events"] for page in self.record["pages"] if page["member"] == member]
            if (credited := credit_events(itertools.chain(*pages, feed))) != sums:
                self.add_violation("client credits another amount", member, credited - sums, sums - credited)

    def check_restart_events(self):
        """After an accepted payment is gone, the feed has a restart that no client had read while it existed."""
        first_read_times = {}
        for page in sorted(self.record["pages"], key=lambda page: page["end"]):
            for event in page["events"]:
                first_read_times.setdefault((page["member"], event["id"]), page["end"])
        for payment_id, observations in self.observations.items():
            member = self.record["payments"][payment_id]["member"]
            for denial in observations:
                is_created = denial["is_replayed"] is False and denial["status"] in RANKS
                if denial["status"] != "not_found" and not is_created:
                    continue
                starts = [it["start"] for it in observations if RANKS.get(it["status"]) and it["end"] < denial["start"]]
                if not starts:
                    continue
                feed_ends = [
                    self.event_indexes[member].get(page["previous_id"], -1) + 1
                    for page in self.record["pages"]
                    if page["member"] == member
                    and not page["events"]
                    and page["start"] > denial["end"]
                    and not self.has_rollback(member, page["start"])
                ]
                if not any(
                    event["type"] == "member.restarted"
                    and first_read_times.get((member, event["id"]), float("inf")) >= max(starts)
                    for event in self.record["feeds"][member][0][: min(feed_ends, default=None)]
                ):
                    self.add_violation("payment is lost without a restart event", describe_observation(denial))

    def get_known_position(self, member, time):
        index = bisect.bisect(self.known_positions[member], (time, 0))
        return self.known_positions[member][index - 1][1] if index else 0

    def check_searches(self):
        def is_match(filters, row):
            counterparty = row["payee"] if row["direction"] == "outgoing" else row["payer"]
            return (
                all(
                    row.get(name) == filters[name]
                    for name in ("id", "shipment", "direction", "status")
                    if name in filters
                )
                and filters.get("counterparty", counterparty) == counterparty
                and filters.get("since", 0) <= row["time"] < filters.get("until", float("inf"))
            )

        rows, accepted = [[] for _ in self.members], collections.defaultdict(list)
        for member, feeds in enumerate(self.record["feeds"]):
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
        for payment_id, observations in self.observations.items():
            payment = self.record["payments"][payment_id]
            for key in (payment_id, payment["bodies"][0]["shipment"]):
                accepted[payment["member"], key].append(
                    (payment_id, [observation for observation in observations if RANKS.get(observation["status"])])
                )
        rows_by_key = collections.defaultdict(list)
        for member in self.members:
            rows[member].sort(key=lambda row: row["time"])
            for row in rows[member]:
                rows_by_key[member, row["id"]].append(row), rows_by_key[member, row["shipment"]].append(row)
        for search in self.record["searches"]:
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
                    self.add_violation("row does not match the filters", *detail, row)
            expected = set()
            if not self.has_rollback(member, search["start"]):
                position = self.get_known_position(member, search["start"])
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
                            not self.has_rollback(member, observation["start"], search["end"])
                            or "id" in filters
                            and observation["status"] in PAID
                        )
                        for observation in observations
                    )
                }
            if missing := expected - {row["id"] for row in search["rows"]}:
                self.add_violation("search omits a payment", *detail, len(missing), sorted(missing)[:5])

    def is_gap_allowed(self, member, previous_number, summary):
        """Returns whether the ledger lost every settlement between `previous_number` and `summary`, and `member` had no copy."""
        loss_time, omitted_numbers = self.record["ledger_loss_time"], range(previous_number + 1, summary["number"])
        if not omitted_numbers or loss_time is None or parse_time(summary["settled_at"]) < loss_time:
            return False
        pages = self.record["pages"] + [
            {"member": index, "start": self.record["final_time"], "events": feeds[0]}
            for index, feeds in enumerate(self.record["feeds"])
        ]
        reads = [(export, export["body"]["summary"]) for export in self.record["statements"]] + [
            (page, event["data"]) for page in pages for event in page["events"] if event["type"] == "statement.created"
        ]
        for call, other in reads:
            if other["number"] < summary["number"] and parse_time(other["settled_at"]) > loss_time:
                return False
            is_durable_copy = call["member"] == member and not self.has_rollback(member, call["start"])
            if other["number"] in omitted_numbers and is_durable_copy:
                return False
        return True

    def check_statements(self):
        summaries, numbers, digests = {}, {}, {}
        # Maps a member and the number of a settlement that the ledger lost to the statement that covers it.
        covering_numbers = {}

        def is_same_statement(first, call, second, exports):
            """Compares two pairs of a member and a statement number, which `call` and `exports` returned."""
            if first[1] == second[1]:
                return True
            if first[0] == second[0] and not all(
                self.has_rollback(first[0], min(call["start"], export["start"]), max(call["end"], export["end"]))
                for export in exports
            ):
                return False
            return any(
                covering_numbers.get((own[0], other[1])) == own[1] for own, other in ((first, second), (second, first))
            )

        for member, feeds in enumerate(self.record["feeds"]):
            closing, account = self.record["opening_deposit"], self.record["final_accounts"]["data"][member]
            previous_number = 0
            for data in (event["data"] for event in feeds[0] if event["type"] == "statement.created"):
                summaries[member, data["number"]] = data
                figures = {name[:-6]: int(value) for name, value in data.items() if name.endswith("_minor")}
                change = (
                    figures["received"]
                    - figures["sent"]
                    + figures["deposited"]
                    - figures["withdrawn"]
                    - figures["released"]
                )
                if data["number"] != previous_number + 1 and not self.is_gap_allowed(member, previous_number, data):
                    self.add_violation("statement number is skipped or repeated", member, previous_number, data)
                for number in range(previous_number + 1, data["number"]):
                    covering_numbers[member, number] = data["number"]
                if figures["opening"] != closing or closing + change != figures["closing"]:
                    self.add_violation("statements do not chain", member, previous_number, data)
                previous_number, closing = data["number"], figures["closing"]
            if not closing == int(account["settled_minor"]) == self.sums[member][-1]:
                self.add_violation("statement, ledger and feed differ", member, closing, account, self.sums[member][-1])
        for export in self.record["statements"]:
            member, number, body = export["member"], export["number"], export["body"]
            if summaries.setdefault((member, number), body["summary"]) != body["summary"]:
                self.add_violation("figures change", export["node"], body["summary"], summaries[member, number])
            is_detailed = all(
                entry["type"] != "undetailed" and entry.get("id", "") is not None
                for entry in body["entries"]
                if entry["type"] in ("payment", "undetailed")
            )
            if (
                is_detailed
                and not self.has_rollback(member, export["start"])
                and digests.setdefault((member, number), export["digest"]) != export["digest"]
            ):
                self.add_violation("export bytes differ", export["node"], number, format_clock(export["start"]))
            balance = int(body["summary"]["opening_minor"])
            for entry in body["entries"]:
                balance += int(entry["amount_minor"]) * (1 if entry["direction"] == "incoming" else -1)
                if (
                    entry["type"] == "undetailed"
                    and not self.record["rollbacks"]
                    and export["start"] > self.record["final_time"]
                ):
                    self.add_violation(
                        "undetailed entry without a rollback",
                        export["node"],
                        number,
                        entry,
                        format_clock(export["start"]),
                    )
                if entry["type"] in ("payment", "withdrawal"):
                    key = (
                        member if entry["direction"] == "outgoing" else get_index(entry["counterparty"]),
                        entry["sequence"],
                    )
                    numbers.setdefault(key, {}).setdefault((member, number, entry["amount_minor"]), []).append(export)
                    if not all(
                        is_same_statement((member, number), export, other, exports)
                        and other[2] == entry["amount_minor"]
                        for other, exports in numbers[key].items()
                    ):
                        self.add_violation("payment is in two statements", export["node"], number, entry, *numbers[key])
            if balance != int(body["summary"]["closing_minor"]):
                self.add_violation("entries do not sum to the closing", export["node"], number)
        for payment_id, observations in self.observations.items():
            for observation in observations:
                key = (self.record["payments"][payment_id]["member"], observation["view"].get("sequence"))
                statement = (key[0], observation["view"].get("statement"))
                if (
                    observation["status"] == "settled"
                    and not all(
                        is_same_statement(statement, observation, other, exports)
                        for other, exports in numbers.get(key, {(None, None): []}).items()
                    )
                    and (key in numbers or not self.has_rollback(key[0], observation["start"]))
                ):
                    self.add_violation(
                        "payment names another statement"
                        if "statement" in observation["view"]
                        else f"settled without a statement in a {observation['kind']}",
                        describe_observation(observation),
                        observation["view"].get("statement"),
                        list(numbers.get(key, ())),
                    )

    def check_ledger(self):
        previous_height = 0
        for snapshot in self.record["accounts"]:
            totals = collections.Counter()
            for account in snapshot["data"]:
                totals.update({name[:-6]: int(value) for name, value in account.items() if name.endswith("_minor")})
            if totals["deposited"] + 10**8 * len(self.members) != sum(
                totals[name] for name in ("settled", "bond", "withdrawn", "rewarded")
            ) + int(snapshot["forfeited_minor"]):
                self.add_violation("funds are not conserved", snapshot)
            if (
                totals["bond"] != 10**8 * len(self.members)
                or snapshot["is_halted"]
                or snapshot["height"] < previous_height
            ):
                self.add_violation("slashing, halt or lost block", snapshot)
            previous_height = snapshot["height"]
        snapshots = {snapshot["height"]: snapshot["data"] for snapshot in self.record["accounts"]}
        figures = [
            (call["member"], call["body"]["ledger_height"], call["body"]["settled_minor"])
            for call in self.record["balances"]
        ]
        figures += [
            (call["member"], call["body"]["summary"]["ledger_height"], call["body"]["summary"]["closing_minor"])
            for call in self.record["statements"]
        ]
        for member, height, amount in figures:
            if height in snapshots and snapshots[height][member]["settled_minor"] != amount:
                self.add_violation(
                    "settled balance differs from the ledger's at that height",
                    member,
                    height,
                    amount,
                    snapshots[height][member],
                )
        for member, account in enumerate(self.record.get("final_accounts", {}).get("data", [])):
            deposits = [deposit for deposit in self.record["deposits"] if deposit["member"] == member]
            deposited = int(account["deposited_minor"]) - self.record["opening_deposit"]
            if (
                not sum(deposit["amount"] for deposit in deposits if deposit["is_confirmed"])
                <= deposited
                <= sum(deposit["amount"] for deposit in deposits)
            ):
                self.add_violation("wrong sum of deposits", account, deposits)
            withdrawn = sum(
                int(event["data"]["amount_minor"])
                for event in self.record["feeds"][member][0]
                if SIGNS.get(event["type"]) == -1 and event["data"].get("payee", "ledger") == "ledger"
            )
            if int(account["wallet_minor"]) != 10**18 - deposited + withdrawn:
                self.add_violation("wrong wallet", account, withdrawn)
        for call in self.record["receipts"]:
            if any(
                call["receipt"].get(name) != call["view"][name] for name in ("id", "payee", "amount_minor", "sequence")
            ) and not self.has_rollback(call["member"], call["start"], call["end"]):
                self.add_violation("wrong or missing receipt", call)


def check_record(record):
    """Returns the violations as (kind, detail)."""
    checker = Checker(record)
    checker.index_feeds(), checker.check_payments(), checker.check_ledger()
    if "feeds" in record:
        checker.check_feeds(), checker.check_searches(), checker.check_statements()
        checker.check_totals(), checker.check_restart_events()
    return checker.violations
