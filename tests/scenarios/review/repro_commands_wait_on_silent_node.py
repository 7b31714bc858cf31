# fixed:
# fixed: --vanish
"""`kupari pay` stays on a silent node for 16 to 17 s, although a sibling leads within a second.

Without an option, the first node of KUPARI_URL is paused before a single payment. With `--vanish`, its machine
vanishes after a payment run has connected: every packet is dropped.
`--control` kills the node instead, which resets its connections.
"""

import os
import pty
import select
import subprocess
import sys
import time

from isolation import drop_process_packets, enter_network_namespace
from support.client_calls import get_url, run_client, write_file
from support.prelude import IS_CONTROL, create_cluster, require_value, run_reproduction, wait_until

MAX_DELAY_SECONDS = 6
ROWS = "id,payee,amount,invoice\n" + "".join(f"row-{index},member-1,1.00,INV-{index}\n" for index in range(100))


def fail_node(cluster, node):
    """Returns the seconds until a sibling of `node` is ready."""
    start = time.monotonic()
    if IS_CONTROL:
        node.kill()
    elif "--vanish" in sys.argv:
        drop_process_packets(node.process.pid)
    else:
        node.pause()
    siblings = [sibling for sibling in cluster.members[0] if sibling is not node]
    require_value(
        wait_until(lambda: any(it.get_node_status().get("leading") for it in siblings), 20), "a sibling leads"
    )
    require_value(wait_until(lambda: all(it.is_ready() for it in siblings), 20), "the siblings are ready")
    return time.monotonic() - start


def time_single_payment(cluster, nodes):
    takeover_seconds, start = fail_node(cluster, nodes[0]), time.monotonic()
    result = run_client(cluster, nodes, "pay", "--payee", "member-1", "--amount", "1.00")
    require_value(result.returncode == 0, f"kupari pay: {result.stderr}")
    return takeover_seconds, time.monotonic() - start


def time_payment_run(cluster, nodes):
    """The prompt of the run is the moment at which it has a pooled connection and has submitted nothing."""
    environment = dict(os.environ, KUPARI_URL=",".join(map(get_url, nodes)), KUPARI_TOKEN=nodes[0].token)
    controller, terminal = pty.openpty()
    command = [cluster.binary, "pay", "--file", write_file(cluster, "run.csv", ROWS)]
    process = subprocess.Popen(command, env=environment, stdin=terminal, stdout=terminal, stderr=terminal)
    try:
        output = b""
        while b"Pay?" not in output:
            require_value(select.select([controller], [], [], 30)[0], f"the run asks for confirmation: {output}")
            output += os.read(controller, 65536)
        takeover_seconds, start = fail_node(cluster, nodes[0]), time.monotonic()
        os.write(controller, b"yes\n")
        require_value(process.wait(120) == 0, f"the run succeeds: {os.read(controller, 65536)}")
        return takeover_seconds, time.monotonic() - start
    finally:
        process.kill()


def reproduce_bug():
    enter_network_namespace()
    with create_cluster(replica_count=3) as cluster:
        leader = require_value(wait_until(lambda: cluster.find_leader(0), 20), "member-0 has a leader")
        nodes = sorted(cluster.members[0], key=lambda node: node is not leader)
        time_command = time_payment_run if "--vanish" in sys.argv else time_single_payment
        takeover_seconds, command_seconds = time_command(cluster, nodes)
        summary = (
            f"the siblings were ready after {takeover_seconds:.1f} s, and the command then took {command_seconds:.1f} s"
        )
        print(summary)
        return summary if command_seconds > MAX_DELAY_SECONDS else None


run_reproduction(reproduce_bug)
