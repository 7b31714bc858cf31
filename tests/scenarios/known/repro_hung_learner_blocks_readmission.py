#!/usr/bin/env python3
"""A trio with two healthy nodes does not pay while the disk of a restarted node hangs.

One node is down and excluded. A second restarts, and its syncs hang before it becomes a voter. The excluded node
returns, but the leader does not readmit it. --control lets the second node become a voter before its syncs hang.
"""

import itertools
import os
import shutil
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from support.fault_cluster import FaultCluster, require_value, run_reproduction, wait_until

SYNC_DELAY_US = 300_000_000
TIMEOUT_SECONDS = 25
ID_COUNTER = itertools.count()


def can_pay(node):
    return node.submit_payment(f"payment-{next(ID_COUNTER)}", "member-1", 1, wait=2).status == 201


def hang_syncs(node):
    """Returns the strace process that blocks every sync of `node`."""
    strace = require_value(shutil.which("strace"), "strace is installed")
    filters = ["-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_enter={SYNC_DELAY_US}"]
    return subprocess.Popen([strace, "-f", "-qq", "-o", os.devnull, "-p", str(node.process.pid), *filters])


def reproduce_fault():
    with FaultCluster(options=["--block-interval", "500ms"]) as cluster:
        nodes = cluster.members[0]
        leader = require_value(cluster.find_leader(0), "member 0 has a leader")
        hung_node, excluded_node = (node for node in nodes if node is not leader)
        excluded_node.kill()
        require_value(wait_until(lambda: can_pay(leader), 10), "member 0 pays with two nodes")
        time.sleep(1)
        hung_node.kill()
        # The link is blocked only until strace has attached to the new process.
        if "--control" not in sys.argv:
            cluster.set_link_rules({(leader.name, hung_node.name): "reset"})
        hung_node.start()
        require_value(wait_until(hung_node.get_node_status, 10), "the restarted node answers within 10 s")
        if "--control" in sys.argv:
            require_value(wait_until(hung_node.is_ready, 20), "the restarted node is ready within 20 s")
        time.sleep(1)
        tracer = hang_syncs(hung_node)
        try:
            time.sleep(0.5)
            cluster.set_link_rules({})
            time.sleep(3)
            excluded_node.start()
            if wait_until(lambda: can_pay(leader), TIMEOUT_SECONDS, 0.5):
                return None
            reasons = {node.name: node.get_status().get("waiting_on") for node in nodes}
        finally:
            tracer.kill()
            tracer.wait()
        description = f"member 0 has not paid for {TIMEOUT_SECONDS} s with two healthy nodes, which wait on {reasons}"
        print(f"BUG: {description}")
        return description


run_reproduction(reproduce_fault)
