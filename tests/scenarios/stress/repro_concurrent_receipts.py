"""Concurrent GET /v1/receipts calls of a read token are built outside every memory budget.

member-1 pays member-0 with one bulk request. A read token of member-0 then fetches REQUEST_COUNT of the
receipts concurrently. --control fetches the same receipts on 4 connections.
REQUEST_COUNT is a fifth of the default api.max_connections, to limit the memory that the test needs.
"""

import collections
import threading
import time

from support.stress import *

REQUEST_COUNT = 400
# Three times the sum of the API's read budget (256 MiB) and write budget (64 MiB).
MAX_GROWTH_MIB = 960


def reproduce():
    with create_network("--block-interval", "1s") as network:
        network.start_all()
        rows = [
            {
                "id": f"{index:0128d}",
                "payee": "member-0",
                "amount_minor": "1",
                "reference": "r" * 140,
                "memo": "m" * 140,
                "invoice": "i" * 35,
                "shipment": "s" * 35,
                "leg": "l" * 35,
            }
            for index in range(10000)
        ]
        sequences = [row["sequence"] for row in submit_rows(network, 1, rows)][:REQUEST_COUNT]
        nodes, leader = network.list_nodes(0), (0, network.find_leader(0))
        token = create_token(network, *leader, "read")
        probe = FinalityProbe(network, 0, 2)
        initial_mib, initial_term_count = (
            read_peak_memory_mib(network, leader),
            count_log_lines(network, nodes, "started leading"),
        )
        connection_count = 4 if IS_CONTROL else REQUEST_COUNT
        barrier, statuses = threading.Barrier(connection_count), []

        def fetch_receipts(own_sequences):
            client = Client(network.get_entry(leader)["url"], token)
            client.send_request("GET", "/v1/token")
            barrier.wait()
            for sequence in own_sequences:
                statuses.append(client.send_request("GET", f"/v1/receipts/member-1/{sequence}", parse=False)[0])

        threads = [
            threading.Thread(target=fetch_receipts, args=(sequences[index::connection_count],))
            for index in range(connection_count)
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        time.sleep(2)
        if network.processes[leader].poll() is not None:
            return BUG_EXISTS, f"the node exited with status {network.processes[leader].returncode}"
        growth_mib = read_peak_memory_mib(network, leader) - initial_mib
        change_count = count_log_lines(network, nodes, "started leading") - initial_term_count
        print_log(dict(collections.Counter(statuses)), "other token's payments:", probe.take_summary())
        message = f"{REQUEST_COUNT} receipts on {connection_count} connections: peak memory grew by {growth_mib} MiB from {initial_mib} MiB, {change_count} leader changes"
        return (BUG_EXISTS if growth_mib > MAX_GROWTH_MIB or change_count > 0 else PROMISE_HOLDS), message


run_reproduction(reproduce)
