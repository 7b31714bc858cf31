"""A pair with one slow disk proposes and withdraws takeovers in a loop during a ledger outage, and pays nothing.

The pair member 3 runs on one node, and the ledger is down. Each sync of the follower of the pair member 1 then takes 350 ms.

--control slows both disks of member 1, so that neither node claims.
"""

import itertools
import os
import shutil
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from support.cluster import Cluster, require_value, run_reproduction, wait_until

SYNC_DELAY_US, DURATION_SECONDS, TIMEOUT_SECONDS = 350_000, 15, 30
ID_COUNTER = itertools.count()


def wait_for_payment(nodes):
    payment_id, node_cycle = f"payment-{next(ID_COUNTER)}", itertools.cycle(nodes)
    return wait_until(
        lambda: next(node_cycle).submit_payment(payment_id, "member-0", 1, wait=3).status == 201, TIMEOUT_SECONDS
    )


def delay_syncs(node):
    strace = require_value(shutil.which("strace"), "strace is installed")
    filters = ["-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_enter={SYNC_DELAY_US}"]
    return subprocess.Popen([strace, "-f", "-qq", "-o", os.devnull, "-p", str(node.process.pid), *filters])


def count_terms(node):
    with open(node.log_file) as log:
        return log.read().count("started leading")


def reproduce_fault():
    with Cluster(options=["--block-interval", "500ms"]) as cluster:
        cluster.members[3][1].kill()
        require_value(wait_for_payment(cluster.members[3][:1]), "member 3 pays on one node")
        nodes, leader = cluster.members[1], require_value(cluster.find_leader(1), "member 1 has a leader")
        cluster.ledger.kill()
        require_value(wait_for_payment(nodes), "member 1 pays during the outage")
        tracers = [delay_syncs(node) for node in nodes if node is not leader or "--control" in sys.argv]
        try:
            deadline, latencies = time.time() + DURATION_SECONDS, []
            while (start := time.time()) < deadline:
                if not wait_for_payment(nodes):
                    description = (
                        f"member 1 has not paid for {TIMEOUT_SECONDS} s, and began {sum(map(count_terms, nodes))} terms; "
                        f"a payment of member 2 is saved: {bool(wait_for_payment(cluster.members[2]))}"
                    )
                    print(f"BUG: {description}")
                    return description
                latencies.append(round(time.time() - start, 1))
            print(f"{sum(map(count_terms, nodes))} terms; latencies in seconds: {latencies}")
        finally:
            for tracer in tracers:
                tracer.kill()
                tracer.wait()


run_reproduction(reproduce_fault)
