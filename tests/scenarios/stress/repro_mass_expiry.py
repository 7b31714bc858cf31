"""Queued payments that expire at the same time stop the member's funded payments and depose its leader.

member-0 queues PAYMENT_COUNT unfunded payments with one expires_at, while a client pays in a closed loop.
--control gives them an expires_at one hour later.
"""

import time

from support.stress import *

PAYMENT_COUNT = 240000
METADATA_ENTRY_COUNT = int(os.environ.get("METADATA_ENTRY_COUNT", 8))
EXPIRY_DELAYS = (45, 150)
MAX_FINALITY = 2.0


def measure_expiry(expiry_delay):
    with create_network("--block-interval", "1s") as network:
        network.start_all()
        nodes, expiry_time = network.list_nodes(0), time.time() + expiry_delay
        metadata = {f"key-{index}": "v" * 19 for index in range(METADATA_ENTRY_COUNT)}
        fields = {
            "payee": "member-2",
            "amount_minor": str(10**14),
            "expires_at": format_time(expiry_delay + 3600 * IS_CONTROL),
            "metadata": metadata,
        }
        for start in range(0, PAYMENT_COUNT, 10000):
            rows = [{"id": f"run-{index}", **fields} for index in range(start, start + 10000)]
            submit_rows(network, 0, rows, ("queued", "expired"))
            if time.time() > expiry_time - 5:
                return INCONCLUSIVE, f"filling the queue took more than {expiry_delay - 5} s"
        time.sleep(expiry_time - 4 - time.time())
        initial_term_count, probe = count_log_lines(network, nodes, "started leading"), FinalityProbe(network, 0, 3)
        time.sleep(35)
        max_finality = max(probe.latencies + [time.time() - (probe.request_start or time.time())])
        change_count = count_log_lines(network, nodes, "started leading") - initial_term_count
        print_log(probe.take_summary(), "peak MiB:", [read_peak_memory_mib(network, key) for key in nodes])
        return (
            BUG_EXISTS if max_finality > MAX_FINALITY else PROMISE_HOLDS
        ), f"a funded payment waited {max_finality:.1f} s; {change_count} leader changes"


def reproduce():
    for expiry_delay in EXPIRY_DELAYS:
        verdict, message = measure_expiry(expiry_delay)
        if verdict != INCONCLUSIVE:
            break
    return verdict, message


run_reproduction(reproduce)
