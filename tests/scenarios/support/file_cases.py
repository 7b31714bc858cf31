"""Pays small files on a new network, and compares the amounts paid with the permitted ones."""

import collections

from support.clients import *

# `permitted_amounts` has each acceptable list of minor units paid at once. The empty list is a refusal.
Case = collections.namedtuple("Case", "text permitted_amounts options", defaults=[()])


def list_saved_amounts(cluster):
    events = cluster.members[0][0].read_feed()
    require_value(events is not None, "the feed is readable")
    return [int(event["data"]["amount_minor"]) for event in events if event["type"] == "payment.saved"]


def check_cases(cases, currency="EUR"):
    """Returns a description if a case pays other amounts than it permits."""
    wrong_count = 0
    with Cluster(options=FAST_BLOCKS + ("--replicas", "1", "--currency", currency)) as cluster:
        for index, case in enumerate(cases):
            earlier_count = len(list_saved_amounts(cluster))
            path = write_file(cluster, f"run-{index}.csv", case.text)
            result = run_command(cluster, 0, "pay", "--file", path.name, "--yes", "--stable-ids", *case.options)
            amounts = list_saved_amounts(cluster)[earlier_count:]
            is_wrong = amounts not in case.permitted_amounts
            wrong_count += is_wrong
            messages = [line for line in result.stderr.splitlines() if line.startswith(("warning", "error"))]
            print(
                f"{'WRONG' if is_wrong else 'ok'}: {case.text!r} {' '.join(case.options)}\n"
                f"    exit code {result.returncode}, paid {amounts}, permitted {case.permitted_amounts}, messages {messages[:1]}"
            )
    return f"{wrong_count} of {len(cases)} files paid what they must not" if wrong_count else None
