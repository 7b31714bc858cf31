#!/usr/bin/env python3
"""A trio's restarted leader never rejoins if the follower that replaced it has a hung disk.

That follower wins the election, excludes the stopped node and hands over. Its successor keeps the exclusion,
so the member does not pay although two nodes are healthy and connected.
--control hangs the disk of the other follower, which does not win the election.
"""

import itertools
import os
import shutil
import subprocess
import sys

sys.dont_write_bytecode = True
from support.cluster import Cluster, require_value, run_reproduction, wait_until

SYNC_DELAY_US = 300_000_000
TIMEOUT_SECONDS = 40
ID_COUNTER = itertools.count()


def can_pay(node):
    return node.submit_payment(f"payment-{next(ID_COUNTER)}", "member-1", 1, wait=2).status == 201


def hang_syncs(node):
    """Returns the strace process that blocks every sync of `node`."""
    strace = require_value(shutil.which("strace"), "strace is installed")
    filters = ["-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_enter={SYNC_DELAY_US}"]
    return subprocess.Popen([strace, "-f", "-qq", "-o", os.devnull, "-p", str(node.process.pid), *filters])


def has_log_line(node, text):
    with open(node.log_file) as log:
        return text in log.read()


def reproduce_fault():
    is_control = "--control" in sys.argv
    with Cluster(options=["--replicas", "3", "--block-interval", "500ms"]) as cluster:
        nodes = cluster.members[0]
        leader = require_value(cluster.find_leader(0), "member 0 has a leader")
        followers = [node for node in nodes if node is not leader]
        hung_node, healthy_node = followers[::-1] if is_control else followers
        tracer = hang_syncs(hung_node)
        try:
            is_impaired = wait_until(lambda: can_pay(leader) and "slow disk" in str(hung_node.get_status()), 30)
            require_value(is_impaired, "the member pays, and the hung node reports its disk")
            leader.kill()
            is_replaced = wait_until(lambda: healthy_node.get_node_status().get("leading"), 30)
            require_value(is_replaced, "the healthy follower leads within 30 s")
            has_handed_over = has_log_line(hung_node, "handing over")
            require_value(has_handed_over != is_control, f"the hung node led and handed over: {not is_control}")
            leader.start()
            if wait_until(lambda: can_pay(healthy_node), TIMEOUT_SECONDS, 0.5):
                return None
            reasons = {node.name: node.get_status().get("waiting_on") for node in nodes}
        finally:
            tracer.kill()
            tracer.wait()
        description = f"member 0 has not paid for {TIMEOUT_SECONDS} s after the restart; its nodes wait on {reasons}"
        print(f"BUG: {description}")
        return description


run_reproduction(reproduce_fault)
