#!/usr/bin/env python3
# fixed:
# fixed: --empty-disk
"""A pair's sole writer does not resume after a restart while its sibling's disk hangs.

Node 0's syncs hang, so node 1 writes alone. After node 1 restarts with its intact disk, each node waits for the other.
--control swaps the two nodes, so that the sole writer wins the tie.
With --empty-disk, node 1 loses its disk instead. --control then also ends the hang.
"""

import itertools
import os
import shutil
import subprocess
import sys

sys.dont_write_bytecode = True
from support.cluster import Cluster, require_value, run_reproduction, wait_until

SYNC_DELAY_US = 300_000_000
IS_DISK_LOST = "--empty-disk" in sys.argv
TIMEOUT_SECONDS = 20 if IS_DISK_LOST else 40
ID_COUNTER = itertools.count()


def can_pay(node):
    return node.submit_payment(f"payment-{next(ID_COUNTER)}", "member-1", 1, wait=2).status == 201


def hang_syncs(node):
    """Returns the strace process that blocks every sync of `node`."""
    strace = require_value(shutil.which("strace"), "strace is installed")
    filters = ["-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_enter={SYNC_DELAY_US}"]
    return subprocess.Popen([strace, "-f", "-qq", "-o", os.devnull, "-p", str(node.process.pid), *filters])


def reproduce_fault():
    with Cluster(options=["--replicas", "2", "--block-interval", "500ms"]) as cluster:
        nodes = cluster.members[0]
        hung_node, writer = nodes[::-1] if "--control" in sys.argv else nodes

        def is_writing_alone():
            has_paid, status = can_pay(writer), writer.get_node_status()
            return has_paid and status.get("leading") and status.get("single_node")

        tracer = hang_syncs(hung_node)
        try:
            require_value(wait_until(is_writing_alone, 30), f"node {writer.replica} writes alone within 30 s")
            writer.kill()
            if IS_DISK_LOST:
                writer.replace_disk()
                if "--control" in sys.argv:
                    tracer.kill()
            writer.start()
            if wait_until(lambda: can_pay(writer), TIMEOUT_SECONDS, 0.5):
                return None
            reasons = {node.name: node.get_status().get("waiting_on") for node in nodes}
        finally:
            tracer.kill()
            tracer.wait()
        description = f"member 0 has not paid for {TIMEOUT_SECONDS} s after the restart; its nodes wait on {reasons}"
        print(f"BUG: {description}")
        return description


run_reproduction(reproduce_fault)
