"""Payments that wait or expire must not delay a funded payment beyond 2 s.

Trigger: 240,000 unfunded rows of one run, within the queue's limit of 250,000, have the same
--expires-at. With --control, they stay queued.
"""

import itertools
import sys
import time

sys.dont_write_bytecode = True
from support.clients import *

ROW_COUNT = 240_000
payment_numbers = itertools.count()


def measure_max_latency(cluster, is_finished):
    latencies = []
    while not latencies or not is_finished():
        body, start = (
            {"id": f"funded-{next(payment_numbers)}", "payee": "member-1", "amount_minor": "1"},
            time.monotonic(),
        )
        require_value(
            call_member(cluster, 0, "POST", "/v1/payments?wait=15s", body, 90).status in (201, 202),
            "the payment is accepted",
        )
        latencies.append(time.monotonic() - start)
        time.sleep(0.1)
    return max(latencies)


def measure_expiry(expiry_delay):
    """Returns the longest latency from the expiry on, or None if the rows took too long to submit."""
    with Cluster(options=FAST_BLOCKS + ("--deposit", "10000")) as cluster:
        path = write_file(
            cluster,
            "run.csv",
            "id,payee,amount\n" + "".join(f"row-{index:08},member-2,500.00\n" for index in range(ROW_COUNT)),
        )
        expiry_time = time.time() + expiry_delay
        result = run_command(
            cluster,
            0,
            "pay",
            "--file",
            path,
            "--yes",
            "--wait",
            "0s",
            "--expires-at",
            format_time(expiry_time + 3600 * IS_CONTROL),
        )
        if time.time() > expiry_time - 3:
            return None
        require_value(f"{ROW_COUNT} unfinished" in result.stdout, f"every row is queued: {result.stdout}")

        def has_expiry_finished():
            if time.time() < expiry_time + 12:
                return False
            require_value(time.time() < expiry_time + 180, "the rows expire within 180 s")
            return IS_CONTROL or call_member(cluster, 0, "GET", "/v1/balance").body.get("queued_minor") == "0"

        latency_before = measure_max_latency(cluster, lambda: time.time() > expiry_time - 1)
        latency_after = measure_max_latency(cluster, has_expiry_finished)
        print(f"longest funded payment: {latency_before:.2f} s before the expiry, {latency_after:.2f} s after it")
        require_value(latency_after <= 2 or latency_before < 1, "the machine is fast enough before the expiry")
        return latency_after


def reproduce_bug():
    latency = require_value(measure_expiry(25) or measure_expiry(120), "the rows are queued before they expire")
    if latency > 2:
        return f"a funded payment took {latency:.1f} s while other payments expired"


run_reproduction(reproduce_bug)
