"""Each concurrent search holds a copy of 2,000 queued payments outside every memory budget.

member-0 has 10,000 scheduled payments. A read token searches for an invoice, with limit=20, on
CONNECTION_COUNT connections. --control uses 8 connections.
"""

import collections
import threading
import time

from support.stress import *

CONNECTION_COUNT = 8 if IS_CONTROL else 600
SEARCH_SECONDS = 12
# Three times the sum of the API's read budget (256 MiB) and write budget (64 MiB).
MAX_GROWTH_MIB = 960


def reproduce():
    with create_network("--block-interval", "1s") as network:
        network.start_all()
        fields = {
            "payee": "member-2",
            "amount_minor": "1",
            "process_after": format_time(3600),
            "metadata": {f"key-{index}": "v" * 19 for index in range(16)},
        }
        submit_rows(
            network,
            0,
            [{"id": f"run-{index}", "invoice": f"INV-{index}", **fields} for index in range(10000)],
            ("queued",),
        )
        nodes, leader = network.list_nodes(0), (0, network.find_leader(0))
        token, probe, statuses = create_token(network, *leader, "read"), FinalityProbe(network, 0, 3), []
        initial_mib, initial_term_count = (
            read_peak_memory_mib(network, leader),
            count_log_lines(network, nodes, "started leading"),
        )
        deadline = time.time() + SEARCH_SECONDS

        def search_invoice():
            client = Client(network.get_entry(leader)["url"], token)
            while time.time() < deadline:
                statuses.append(
                    status := client.send_request("GET", "/v1/payments?invoice=INV-1&limit=20", parse=False)[0]
                )
                time.sleep(0 if status == 200 else 1)

        threads = [threading.Thread(target=search_invoice) for _ in range(CONNECTION_COUNT)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        if network.processes[leader].poll() is not None:
            return BUG_EXISTS, f"the node exited with status {network.processes[leader].returncode}"
        growth_mib = read_peak_memory_mib(network, leader) - initial_mib
        change_count = count_log_lines(network, nodes, "started leading") - initial_term_count
        print_log(dict(collections.Counter(statuses)), "other token's payments:", probe.take_summary())
        message = f"searches on {CONNECTION_COUNT} connections: peak memory grew by {growth_mib} MiB from {initial_mib} MiB, {change_count} leader changes"
        return (BUG_EXISTS if growth_mib > MAX_GROWTH_MIB or change_count > 0 else PROMISE_HOLDS), message


run_reproduction(reproduce)
