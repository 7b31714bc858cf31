#!/usr/bin/env python3
"""A pair's leader that has lost its uplink never hands over to a sibling whose disk was slow before.

The follower's syncs take 350 ms, so the leader writes alone. Then the leader's links to the other members fail.
Both nodes run and reach each other and the ledger, and the follower reaches every member.
--control applies the same two faults in the other order.
"""

import itertools
import os
import shutil
import subprocess
import sys

sys.dont_write_bytecode = True
from support.fault_cluster import FaultCluster, require_value, run_reproduction, wait_until

SYNC_DELAY_US = 350_000
TIMEOUT_SECONDS = 40
ID_COUNTER = itertools.count()


def can_pay(node):
    return node.submit_payment(f"payment-{next(ID_COUNTER)}", "member-1", 1, wait=4).status == 201


def delay_syncs(node):
    """Returns the strace process that delays every sync of `node`."""
    strace = require_value(shutil.which("strace"), "strace is installed")
    filters = ["-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_enter={SYNC_DELAY_US}"]
    return subprocess.Popen([strace, "-f", "-qq", "-o", os.devnull, "-p", str(node.process.pid), *filters])


def cut_uplink(cluster, node):
    peers = [peer for peer in cluster.nodes if peer.member != node.member]
    links = [(node.name, peer.name) for peer in peers] + [(peer.name, node.name) for peer in peers]
    cluster.set_link_rules(dict.fromkeys(links, "reset"))


def reproduce_fault():
    is_control = "--control" in sys.argv
    with FaultCluster(options=["--replicas", "2", "--block-interval", "500ms"]) as cluster:
        leader = require_value(cluster.find_leader(0), "member 0 has a leader")
        follower = cluster.members[0][1 - leader.replica]
        if is_control:
            cut_uplink(cluster, leader)
            require_value(wait_until(lambda: follower.get_node_status().get("leading"), 30), "the follower leads")
        tracer = delay_syncs(follower)
        try:
            if not is_control:
                is_sole_writer = wait_until(lambda: can_pay(leader) and leader.get_node_status().get("single_node"), 30)
                require_value(is_sole_writer, "the leader writes alone within 30 s")
                cut_uplink(cluster, leader)
            if wait_until(lambda: can_pay(follower) and can_pay(follower), TIMEOUT_SECONDS, 0.5):
                return None
            reasons = {node.name: node.get_status().get("waiting_on") for node in (leader, follower)}
            require_value(can_pay(cluster.members[2][0]), "another member pays")
        finally:
            tracer.kill()
            tracer.wait()
        description = f"member 0 has not paid for {TIMEOUT_SECONDS} s; its nodes wait on {reasons}"
        print(f"BUG: {description}")
        return description


run_reproduction(reproduce_fault)
