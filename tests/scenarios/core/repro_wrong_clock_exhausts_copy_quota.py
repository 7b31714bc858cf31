# fixed:
# fixed: --payer
"""One start with a clock that is 30 days ahead exhausts a quota for copies of receipts, also after the clock is corrected.

By default m2, a holder of m0's copies, has the wrong clock. With one member down, m0's payments then stay `pending`.
With --payer m0 has it, and its payments to an offline payee stay `queued`. --control starts with the correct clock.
"""

import os
import subprocess
import sys
import time

from support.cluster import stop_process
from support.founded_network import IS_CONTROL, Network, print_log, require_value, run_reproduction, wait_until

FAKETIME_LIBRARY = "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1"


def start_with_clock_offset(node, offset):
    environment = {
        **os.environ,
        "LD_PRELOAD": FAKETIME_LIBRARY,
        "FAKETIME": offset,
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }
    with open(node.log_file, "ab") as log:
        command = [node.network.binary, *map(str, node.arguments)]
        node.process = subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log)


def get_payment_status(node, payment_id):
    return node.get_payment(payment_id)[1].get("status")


def certify_batch_without_copies(network):
    """Leaves m0's payment `first` certified and pending, with m1 and m2 down."""
    payer = network[0].nodes[0]
    network[0].require_payment("warm-up", "m1", 1)
    stop_process(network[1].nodes[0].process)
    rows = [{"id": "first", "payee": "m1", "amount_minor": "1"}, {"id": "marker", "payee": "m2", "amount_minor": "1"}]
    payer.call_api("POST", "/v1/payments/bulk", {"payments": rows})
    require_value(wait_until(lambda: network[2].nodes[0].read_feed(), 10, 0.01), "m2 receives its payment")
    network[2].kill()
    network[1].kill()
    time.sleep(2)
    require_value(get_payment_status(payer, "first") == "pending", "the batch waits for copies")


def reproduce_bug():
    require_value(os.path.exists(FAKETIME_LIBRARY), "libfaketime is installed")
    with Network() as network:
        payer = network[0].nodes[0]
        certify_batch_without_copies(network)
        skewed_node = payer if "--payer" in sys.argv else network[2].nodes[0]
        skewed_node.stop()
        start_with_clock_offset(skewed_node, "+0d" if IS_CONTROL else "+30d")
        network[2].start()
        require_value(wait_until(lambda: get_payment_status(payer, "first") == "saved", 15), "`first` is saved")
        time.sleep(2)

        skewed_node.stop()
        skewed_node.start()
        network[1].start()
        for firm in network.firms.values():
            firm.require_ready(15)
        network[0].require_payment("healthy", "m1", 1)

        network[3].kill()
        time.sleep(1)
        unfinished = {}
        for payment_id, payee in [("offline-1", "m3"), ("offline-2", "m3"), ("online", "m1")]:
            http_status, payment = payer.submit_payment(payment_id, payee, 1, wait=8)
            require_value(http_status in (201, 202), f"{payment_id} is accepted: {payment}")
            if http_status == 202:
                unfinished[payment_id] = (payment["status"], payment["waiting_on"])
        print_log("m1 has received", network[1].list_received_ids())
        return f"all clocks are right and a quorum runs, but m0 reports {unfinished}" if unfinished else None


run_reproduction(reproduce_bug)
