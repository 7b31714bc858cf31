"""docs/treasury.md, Measurements (a lookup takes at most 30 ms): an idle node must answer a read at once.

Trigger: one node of a pair is declared lost, and the network is idle. With --control, both nodes run.
"""

import sys

sys.dont_write_bytecode = True
from support.clients import *

READ_COUNT = 60


def measure_mean_latency(node):
    responses = [node.call_api("GET", "/v1/balance") for _ in range(READ_COUNT)]
    require_value(all(response.status == 200 for response in responses), "every read succeeds")
    return sum(response.end - response.start for response in responses) / READ_COUNT


def reproduce_bug():
    with Cluster() as cluster:
        node, sibling = cluster.members[1]
        require_value(wait_until(lambda: measure_mean_latency(node) < 0.015, 120), "the machine is fast enough")
        if not IS_CONTROL:
            sibling.kill()
            cluster.declare_node_lost(sibling)
            require_value(cluster.wait_until_ready([node], 90), "the remaining node is ready")
        latency_after = measure_mean_latency(node)
        print(f"mean time of a read: {latency_after:.3f} s")
        if latency_after > 0.06:
            return f"an idle node answers {1 / latency_after:.1f} sequential reads per second"


run_reproduction(reproduce_bug)
