"""Payments that wait or expire must not delay a funded payment beyond 2 s.

Trigger: 240,000 unfunded rows of one run, within the queue's limit of 250,000, have the same
--expires-at. With --control, they stay queued.
"""

import itertools
import sys
import time

sys.dont_write_bytecode = True
from support import *

ROW_COUNT = 240_000
payment_numbers = itertools.count()


def measure_max_latency(cluster, end_time):
    latencies = []
    while time.time() < end_time:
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
    return max(require_value(latencies, "there is time for a measurement"))


def reproduce_bug():
    with Cluster(options=FAST_BLOCKS + ("--deposit", "10000")) as cluster:
        path = write_file(
            cluster,
            "run.csv",
            "id,payee,amount\n" + "".join(f"row-{index:08},member-2,500.00\n" for index in range(ROW_COUNT)),
        )
        expiry_time = time.time() + 25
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
        require_value(f"{ROW_COUNT} unfinished" in result.stdout, f"every row is queued: {result.stdout}")
        latency_before, latency_after = [measure_max_latency(cluster, expiry_time + offset) for offset in (-1, 12)]
        print(f"longest funded payment: {latency_before:.2f} s before the expiry, {latency_after:.2f} s after it")
        require_value(latency_before < 1, "the machine is fast enough before the expiry")
        if latency_after > 2:
            return f"a funded payment took {latency_after:.1f} s while other payments expired"


run_reproduction(reproduce_bug)
