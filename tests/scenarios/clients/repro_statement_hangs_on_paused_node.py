"""`kupari statement NUMBER` and `--day` must continue on the next node if the first one is hung.

Trigger: the first URL is a follower that is stopped with SIGSTOP. The other two nodes are ready.
With --control, no node is stopped.
"""

import sys
import time

sys.dont_write_bytecode = True
from support.clients import *

COMMAND_TIMEOUT = 90  # Six times the documented 15 s.


def reproduce_bug():
    with Cluster(options=FAST_BLOCKS) as cluster:
        require_value(
            run_command(cluster, 0, "pay", "--payee", "member-1", "--amount", "5", "--id", "a").returncode == 0,
            "a payment is saved",
        )
        call_member(cluster, 0, "POST", "/v1/settlements")
        statements = wait_until(lambda: call_member(cluster, 0, "GET", "/v1/statements").body["data"], 30, 0.3)
        day = require_value(statements, "statement 1 exists")[-1]["settled_at"][:10]
        leader = require_value(cluster.find_leader(0), "member-0 has a leader")
        nodes = sorted(cluster.members[0], key=lambda node: node is leader)
        if not IS_CONTROL:
            nodes[0].pause()
        urls, start = [get_url(node) for node in nodes], time.monotonic()
        commands = [("statement", "--list"), ("statement", "1"), ("statement", "--day", day)]
        processes = [start_command(cluster, 0, urls, *command) for command in commands]
        exit_codes = []
        for command, process in zip(commands, processes):
            result = finish_command(process, max(0.1, start + COMMAND_TIMEOUT - time.monotonic()))
            exit_codes.append(result.returncode)
            print(
                f"kupari {' '.join(command)}: exit code {result.returncode} after {time.monotonic() - start:.1f} s, stderr {result.stderr!r}"
            )
        require_paused(nodes[0])
        require_value(exit_codes[0] == 0, "statement --list fails over")
        require_value(
            run_command(cluster, 0, "statement", "1", urls=urls[1:]).returncode == 0,
            "the other nodes export statement 1",
        )
        if exit_codes[1:] != [0, 0]:
            return f"the export did not reach a ready node within {COMMAND_TIMEOUT} s"


run_reproduction(reproduce_bug)
