"""One bulk request that repeats 60 old ids deposes the leader and stops all payments.

member-0 has made RUN_COUNT bulk payments of 10,000 rows with metadata. A client repeats one row of each in one
request. --control repeats as many rows of a single run.
"""

import time

from support.stress import *

RUN_COUNT = 60
MAX_FINALITY = 2.0
METADATA = {f"key-{index}": "v" * 30 for index in range(16)}


def build_row(index):
    return {"id": f"run-{index:07d}", "payee": "member-2", "amount_minor": "1", "metadata": METADATA}


def reproduce():
    with create_network("--block-interval", "1s") as network:
        network.start_all()
        for start in range(0, RUN_COUNT * 10000, 10000):
            submit_rows(network, 0, [build_row(index) for index in range(start, start + 10000)])
        nodes, probe = network.list_nodes(0), FinalityProbe(network, 0, 3)
        initial_term_count = count_log_lines(network, nodes, "started leading")
        time.sleep(2)
        rows = [build_row(index * (1 if IS_CONTROL else 10000)) for index in range(RUN_COUNT)]
        status, _ = network.create_client(0, network.find_leader(0)).send_request("POST", "/v1/payments/bulk", rows)
        time.sleep(6)
        max_finality = max(probe.latencies + [time.time() - (probe.request_start or time.time())])
        change_count = count_log_lines(network, nodes, "started leading") - initial_term_count
        message = f"the repeat got {status}; another payment waited {max_finality:.1f} s; {change_count} leader changes"
        return (BUG_EXISTS if max_finality > MAX_FINALITY or change_count > 0 else PROMISE_HOLDS), message


run_reproduction(reproduce)
