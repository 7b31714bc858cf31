"""One member's ReceiptQuery messages occupy the protocol thread of every other member.

Three honest members each make one payment run that does not pay member-3. member-3 then sends each of them
50 ten-byte ReceiptQuery messages per second, for its incoming payments from sequence 1. Each is charged as
an empty answer, but makes the receiver decode 1 MiB of delta-encoded history.
--control sends as many queries, for a sequence number beyond the history.
"""

import statistics
import struct
import time

from support.stress import *

RECEIPT_QUERY_TAG, RECEIPT_PAGE_TAG, INCOMING = 12, 13, 0
HONEST_MEMBERS = range(3)
BULK_COUNT = 12
FLOOD_SECONDS = 25
MAX_MEDIAN_FINALITY = 1.0


def build_row(payer, index):
    metadata = {
        "cost_center": "4711",
        "run": "2027-01",
        "approver": "erp",
        "ledger_account": "6100",
        "project": "north",
        "source": "tms",
    }
    return {
        "id": f"run-{index:07d}",
        "payee": f"member-{(payer + 1) % 3}",
        "amount_minor": "100",
        "reference": "weekly run",
        "invoice": f"INV-{index:07d}",
        "metadata": metadata,
    }


def reproduce():
    with create_network("--block-interval", "1s") as network:
        network.start_all()
        for payer in HONEST_MEMBERS:
            for start in range(0, BULK_COUNT * 10000, 10000):
                submit_rows(network, payer, [build_row(payer, index) for index in range(start, start + 10000)])
        for key in network.list_nodes(3):
            network.kill_process(key)
        link = PeerLink(network, (3, 0))
        time.sleep(4)
        probes = [FinalityProbe(network, payer, (payer + 1) % 3) for payer in HONEST_MEMBERS]
        time.sleep(4)
        print_log("before the queries:", *(probe.take_summary() for probe in probes))
        query, deadline = (
            struct.pack("<BBQ", RECEIPT_QUERY_TAG, INCOMING, 1 << 60 if IS_CONTROL else 1),
            time.time() + FLOOD_SECONDS,
        )
        while time.time() < deadline:
            for member in HONEST_MEMBERS:
                link.send_message(member, query)
            time.sleep(0.02)
        latencies = [latency for probe in probes for latency in probe.latencies]
        print_log("during the queries:", *(probe.take_summary() for probe in probes))
        if not link.received_counts.get(RECEIPT_PAGE_TAG):
            return INCONCLUSIVE, "no query was answered"
        median = statistics.median(latencies) if latencies else FLOOD_SECONDS
        ban_count = count_log_lines(network, network.list_nodes(), "ignoring a faulty member")
        message = f"median finality between honest members is {median * 1000:.0f} ms over {len(latencies)} payments; {ban_count} bans"
        return (BUG_EXISTS if median > MAX_MEDIAN_FINALITY else PROMISE_HOLDS), message


run_reproduction(reproduce)
