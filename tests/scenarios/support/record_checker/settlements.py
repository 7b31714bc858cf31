"""Checks the statements and the ledger's accounts."""

import collections

from support.record_checker.state import SIGNS, describe_observation, format_clock, get_index, parse_time

CLOSING_FIELDS = ("settled_at", "ledger_height", "block_digest", "checkpoint_height", "closing_minor", "bond_minor")


def is_gap_allowed(checker, member, previous_number, summary):
    """Returns whether the ledger lost every settlement between `previous_number` and `summary`, and `member` had no copy."""
    loss_time, omitted_numbers = checker.record["ledger_loss_time"], range(previous_number + 1, summary["number"])
    if not omitted_numbers or loss_time is None or parse_time(summary["settled_at"]) < loss_time:
        return False
    pages = checker.record["pages"] + [
        {"member": index, "start": checker.record["final_time"], "events": feeds[0]}
        for index, feeds in enumerate(checker.record["feeds"])
    ]
    reads = [(export, export["body"]["summary"]) for export in checker.record["statements"]] + [
        (page, event["data"]) for page in pages for event in page["events"] if event["type"] == "statement.created"
    ]
    for call, other in reads:
        if other["number"] < summary["number"] and parse_time(other["settled_at"]) > loss_time:
            return False
        is_durable_copy = call["member"] == member and not checker.has_rollback(member, call["start"])
        if other["number"] in omitted_numbers and is_durable_copy:
            return False
    return True


def is_discarded_export(checker, export, summary, covering_numbers):
    """Returns whether the feed has voided `export`, because `summary` also covers a settlement that only the lost disks had."""
    member, number, earlier = export["member"], export["number"], export["body"]["summary"]
    discards = [event["data"] for event in checker.record["feeds"][member][0] if event["type"] == "statement.discarded"]
    return (
        checker.has_rollback(member, export["start"])
        and covering_numbers.get((member, number - 1)) == number
        and any(discard["first_number"] < number for discard in discards)
        and parse_time(summary["opened_at"]) < parse_time(earlier["opened_at"])
        and all(earlier[name] == summary[name] for name in CLOSING_FIELDS)
    )


def check_statements(checker):
    summaries, numbers, digests = {}, {}, {}
    # Maps a member and the number of a settlement that the ledger lost to the statement that covers it.
    covering_numbers = {}

    def is_same_statement(first, call, second, exports):
        """Compares two pairs of a member and a statement number, which `call` and `exports` returned."""
        if first[1] == second[1]:
            return True
        if first[0] == second[0] and not all(
            checker.has_rollback(first[0], min(call["start"], export["start"]), max(call["end"], export["end"]))
            for export in exports
        ):
            return False
        return any(
            covering_numbers.get((own[0], other[1])) == own[1] for own, other in ((first, second), (second, first))
        )

    for member, feeds in enumerate(checker.record["feeds"]):
        closing, account = checker.record["opening_deposit"], checker.record["final_accounts"]["data"][member]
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
            if data["number"] != previous_number + 1 and not is_gap_allowed(checker, member, previous_number, data):
                checker.add_violation("statement number is skipped or repeated", member, previous_number, data)
            for number in range(previous_number + 1, data["number"]):
                covering_numbers[member, number] = data["number"]
            if figures["opening"] != closing or closing + change != figures["closing"]:
                checker.add_violation("statements do not chain", member, previous_number, data)
            previous_number, closing = data["number"], figures["closing"]
        if not closing == int(account["settled_minor"]) == checker.sums[member][-1]:
            checker.add_violation(
                "statement, ledger and feed differ", member, closing, account, checker.sums[member][-1]
            )
    for export in checker.record["statements"]:
        member, number, body = export["member"], export["number"], export["body"]
        summary = summaries.setdefault((member, number), body["summary"])
        if summary != body["summary"] and not is_discarded_export(checker, export, summary, covering_numbers):
            checker.add_violation("figures change", export["node"], body["summary"], summary)
        is_detailed = all(
            entry["type"] != "undetailed" and entry.get("id", "") is not None
            for entry in body["entries"]
            if entry["type"] in ("payment", "undetailed")
        )
        if (
            is_detailed
            and not checker.has_rollback(member, export["start"])
            and digests.setdefault((member, number), export["digest"]) != export["digest"]
        ):
            checker.add_violation("export bytes differ", export["node"], number, format_clock(export["start"]))
        balance = int(body["summary"]["opening_minor"])
        for entry in body["entries"]:
            balance += int(entry["amount_minor"]) * (1 if entry["direction"] == "incoming" else -1)
            if (
                entry["type"] == "undetailed"
                and not checker.record["rollbacks"]
                and export["start"] > checker.record["final_time"]
            ):
                checker.add_violation(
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
                    is_same_statement((member, number), export, other, exports) and other[2] == entry["amount_minor"]
                    for other, exports in numbers[key].items()
                ):
                    checker.add_violation("payment is in two statements", export["node"], number, entry, *numbers[key])
        if balance != int(body["summary"]["closing_minor"]):
            checker.add_violation("entries do not sum to the closing", export["node"], number)
    for payment_id, observations in checker.observations.items():
        for observation in observations:
            key = (checker.record["payments"][payment_id]["member"], observation["view"].get("sequence"))
            statement = (key[0], observation["view"].get("statement"))
            if (
                observation["status"] == "settled"
                and not all(
                    is_same_statement(statement, observation, other, exports)
                    for other, exports in numbers.get(key, {(None, None): []}).items()
                )
                and (key in numbers or not checker.has_rollback(key[0], observation["start"]))
            ):
                checker.add_violation(
                    "payment names another statement"
                    if "statement" in observation["view"]
                    else f"settled without a statement in a {observation['kind']}",
                    describe_observation(observation),
                    observation["view"].get("statement"),
                    list(numbers.get(key, ())),
                )


def check_ledger(checker):
    previous_height = 0
    for snapshot in checker.record["accounts"]:
        totals = collections.Counter()
        for account in snapshot["data"]:
            totals.update({name[:-6]: int(value) for name, value in account.items() if name.endswith("_minor")})
        if totals["deposited"] + 10**8 * len(checker.members) != sum(
            totals[name] for name in ("settled", "bond", "withdrawn", "rewarded")
        ) + int(snapshot["forfeited_minor"]):
            checker.add_violation("funds are not conserved", snapshot)
        if (
            totals["bond"] != 10**8 * len(checker.members)
            or snapshot["is_halted"]
            or snapshot["height"] < previous_height
        ):
            checker.add_violation("slashing, halt or lost block", snapshot)
        previous_height = snapshot["height"]
    snapshots = {snapshot["height"]: snapshot["data"] for snapshot in checker.record["accounts"]}
    figures = [
        (call["member"], call["body"]["ledger_height"], call["body"]["settled_minor"])
        for call in checker.record["balances"]
    ]
    figures += [
        (call["member"], call["body"]["summary"]["ledger_height"], call["body"]["summary"]["closing_minor"])
        for call in checker.record["statements"]
    ]
    for member, height, amount in figures:
        if height in snapshots and snapshots[height][member]["settled_minor"] != amount:
            checker.add_violation(
                "settled balance differs from the ledger's at that height",
                member,
                height,
                amount,
                snapshots[height][member],
            )
    for member, account in enumerate(checker.record.get("final_accounts", {}).get("data", [])):
        deposits = [deposit for deposit in checker.record["deposits"] if deposit["member"] == member]
        deposited = int(account["deposited_minor"]) - checker.record["opening_deposit"]
        if (
            not sum(deposit["amount"] for deposit in deposits if deposit["is_confirmed"])
            <= deposited
            <= sum(deposit["amount"] for deposit in deposits)
        ):
            checker.add_violation("wrong sum of deposits", account, deposits)
        withdrawn = sum(
            int(event["data"]["amount_minor"])
            for event in checker.record["feeds"][member][0]
            if SIGNS.get(event["type"]) == -1 and event["data"].get("payee", "ledger") == "ledger"
        )
        if int(account["wallet_minor"]) != 10**18 - deposited + withdrawn:
            checker.add_violation("wrong wallet", account, withdrawn)
    for call in checker.record["receipts"]:
        if any(
            call["receipt"].get(name) != call["view"][name] for name in ("id", "payee", "amount_minor", "sequence")
        ) and not checker.has_rollback(call["member"], call["start"], call["end"]):
            checker.add_violation("wrong or missing receipt", call)
