"""Checks the answers about each payment id."""

import collections
import itertools

from support.record_checker.state import (
    FAILED,
    PAID,
    PUBLIC_FIELDS,
    RANKS,
    describe_observation,
    format_clock,
    get_index,
    is_possible_duplicate,
    parse_time,
)


def check_answer(checker, payment, observation):
    view, status, sent, kind = (observation[name] for name in ("view", "status", "sent", "kind"))
    member, text = payment["member"], describe_observation(observation)
    if status == "id_conflict" and len(payment["bodies"]) == 1:
        checker.add_violation("conflict for an unchanged repeat", text, view)
    if status not in RANKS and status not in ("id_conflict", "not_cancellable"):
        checker.add_violation("error for a valid request", text)
    if not RANKS.get(status):
        return
    body = payment["bodies"][0]
    if view["id"] != observation["id"] or not any(
        all(view.get(name) == other.get(name) for name in PUBLIC_FIELDS)
        for other in ([sent] if sent else payment["bodies"])
    ):
        checker.add_violation("answer has other fields", text, view, sent)
    if kind == "submit" and observation["http_status"] != (201 if status in PAID else 200 if status in FAILED else 202):
        checker.add_violation("wrong HTTP status", text)
    if kind == "cancel" and (status not in FAILED or is_possible_duplicate(view)) and observation["id"] in checker.paid:
        checker.add_violation("200 from a cancellation of a paid id", text)
    if (
        status in ("pending", *PAID)
        and "process_after" in body
        and observation["end"] < parse_time(body["process_after"]) - 0.5
    ):
        checker.add_violation("paid early", text, body["process_after"])
    if status == "expired" and ("expires_at" not in body or observation["end"] < parse_time(body["expires_at"]) - 0.5):
        checker.add_violation("expired early", text, body.get("expires_at"))
    if status == "cancelled" and (payment["cancel_time"] or float("inf")) > observation["end"]:
        checker.add_violation("cancelled without a request", text)
    reason = view.get("refusal_reason")
    if (
        reason == "insufficient_funds"
        and "on_insufficient_funds" not in body
        or reason == "account_closed"
        and member not in checker.record["closings"]
    ):
        checker.add_violation("refused without a cause", text)
    if (
        is_possible_duplicate(view) or view.get("waiting_on") in ("recovery", "confirmation")
    ) and not checker.has_rollback(member, 0, observation["end"]):
        checker.add_violation("held without a rollback", text)


def check_transition(checker, payment, earlier, later):
    """`earlier` was answered before `later` was sent."""
    member, before, after = payment["member"], earlier["status"], later["status"]
    old_view, new_view = earlier["view"], later["view"]
    detail = (describe_observation(earlier), describe_observation(later))
    if later["kind"] in ("search", "event") and is_possible_duplicate(new_view) and before in PAID:
        return  # The history keeps the refused retry beside the recovered payment.
    if checker.has_rollback(member, earlier["start"], later["end"]):
        if before in PAID and (after == "not_found" or after in FAILED and not is_possible_duplicate(new_view)):
            checker.add_violation("saved payment is denied after a rollback", *detail)
        if before in FAILED and not is_possible_duplicate(old_view) and after in ("pending", *PAID):
            checker.add_violation("failed payment is paid after a rollback", *detail, payment["confirm_times"])
    elif later["kind"] == "event":
        pass
    elif is_possible_duplicate(old_view) and after in PAID:
        checker.add_violation("refused as possible_duplicate, then saved", *detail)
    elif before == "pending" and (after == "queued" or after in FAILED):
        checker.add_violation(
            "pending moves backwards" + " in a closing" * (member in checker.record["closings"]), *detail
        )
    elif (
        RANKS[after] < RANKS[before]
        or after in FAILED
        and before in PAID
        or before in FAILED
        and (before, old_view.get("refusal_reason")) != (after, new_view.get("refusal_reason"))
    ):
        checker.add_violation("status moves backwards", *detail)
    elif any(
        None not in (old_view.get(name), new_view.get(name)) and old_view[name] != new_view[name]
        for name in ("sequence", "statement", "settled_at")
    ):
        checker.add_violation("sequence or statement changes", *detail)
    elif (
        None not in (old_view.get("accepted_at"), new_view.get("accepted_at"))
        and old_view["accepted_at"] != new_view["accepted_at"]
    ):
        checker.add_violation("accepted_at changes", *detail)


def check_payments(checker):
    for payment_id, observations in checker.observations.items():
        payment = checker.record["payments"][payment_id]
        member, body = payment["member"], payment["bodies"][0]
        for observation in observations:
            check_answer(checker, payment, observation)
        ranked = [observation for observation in observations if observation["status"] in RANKS]
        by_end, latest = collections.deque(sorted(ranked, key=lambda observation: observation["end"])), {}
        for later in sorted(ranked, key=lambda observation: observation["start"]):
            while by_end and by_end[0]["end"] < later["start"]:
                earlier = by_end.popleft()
                if not (earlier["kind"] in ("search", "event") and is_possible_duplicate(earlier["view"])):
                    latest[earlier["status"]] = earlier
            for earlier in latest.values():
                check_transition(checker, payment, earlier, later)
        firsts = sorted(
            (observation for observation in ranked if observation["is_replayed"] is False),
            key=lambda observation: observation["start"],
        )
        for first, second in itertools.pairwise(firsts):
            if not checker.has_rollback(member, first["start"], max(first["end"], second["end"])):
                checker.add_violation("accepted twice", describe_observation(first), describe_observation(second))
        if (
            len(
                {observation["view"]["sequence"] for observation in ranked if observation["status"] in PAID}
                | checker.paid.get(payment_id, set())
            )
            > 1
        ):
            checker.add_violation(
                "paid twice",
                [describe_observation(observation) for observation in ranked],
                checker.paid.get(payment_id),
            )
        if "feeds" not in checker.record:
            continue
        for observation in ranked:
            is_denied = (
                observation["status"] in FAILED
                and not is_possible_duplicate(observation["view"])
                or observation["kind"] == "cancel"
                and observation["status"] == "not_found"
            )
            if is_denied and payment_id in checker.paid:
                checker.add_violation(
                    "failed id is paid" + " across a rollback" * checker.has_rollback(member, payment["created"]),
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
            payment_id in checker.paid
            and "expires_at" in body
            and max(queued_times, default=0) > parse_time(body["expires_at"]) + 1
        ):
            checker.add_violation(
                "queued after expires_at, then paid",
                payment_id,
                body["expires_at"],
                format_clock(max(queued_times)),
            )
        durable = [
            observation
            for observation in ranked
            if RANKS[observation["status"]] and not checker.has_rollback(member, observation["start"])
        ]
        if durable and payment_id not in checker.final_indexes[member]:
            checker.add_violation("accepted payment has no final event", describe_observation(durable[-1]))
        for observation in ranked:
            view = observation["view"]
            if observation["status"] in PAID and view["payee"] != "ledger":
                received = checker.received[get_index(view["payee"])].get((member, view["sequence"]))
                is_in_range = any(
                    first <= view["sequence"] <= last
                    for first, last in checker.missing_ranges[get_index(view["payee"]), member]
                )
                if (
                    not received
                    and not is_in_range
                    or received
                    and (received["amount_minor"] != view["amount_minor"] or received["id"] not in (None, payment_id))
                ):
                    checker.add_violation(
                        "saved payment does not reach its payee", describe_observation(observation), received
                    )
                elif not (received and received["id"]) and not checker.has_rollback(member, payment["created"]):
                    checker.add_violation("details never arrive", describe_observation(observation))
                elif (
                    payment_id not in checker.final_indexes[member]
                    and received
                    and received["id"]
                    and not checker.has_rollback(get_index(view["payee"]), payment["created"])
                ):
                    checker.add_violation(
                        "id does not return from a payee that has it", describe_observation(observation)
                    )
                break
