"""Behind the shipped nginx settings, a request must not wait for a hung node much longer than behind HAProxy.

A follower is stopped with SIGSTOP, and requests without retries continue until nginx has had to try that node twice.
With --control, the follower is killed instead. Needs KUPARI_SOURCE.
"""

import copy
import itertools
import sys
import time
import urllib.parse

sys.dont_write_bytecode = True
from support.clients import *

DURATION_SECONDS = 20
TIMEOUT_SECONDS = 10


def reproduce_bug() -> str | None:
    with Cluster(options=FAST_BLOCKS) as cluster, start_proxy(cluster, cluster.members[0], "nginx-shipped") as url:
        leader = require_value(cluster.find_leader(0), "member-0 has a leader")
        follower = next(node for node in cluster.members[0] if node is not leader)
        client = copy.copy(leader)
        client.port, client.idle_connections = urllib.parse.urlparse(url).port, type(leader.idle_connections)()
        follower.kill() if IS_CONTROL else follower.pause()
        end_time, max_latency = time.monotonic() + DURATION_SECONDS, 0.0
        for index in itertools.takewhile(lambda _: time.monotonic() < end_time, itertools.count()):
            payment = {"id": f"invoice/{index}", "payee": "member-1", "amount_minor": "1"}
            for method, path, body in [
                ("POST", "/v1/payments", payment),
                ("GET", f"/v1/payments/invoice%2F{index}", None),
                ("GET", "/v1/balance", None),
            ]:
                response = client.call_api(method, path, body, TIMEOUT_SECONDS)
                if response.body.get("code") == "not_ready":
                    break
                if response.status not in (200, 201, 202):
                    return f"{method} {path} got {response.status} {response.body} within {TIMEOUT_SECONDS} s"
                max_latency = max(max_latency, response.end - response.start)
            time.sleep(0.05)
        require_value(max_latency, "a request succeeds")
        print(f"the slowest request took {max_latency:.1f} s")
        return None


run_reproduction(reproduce_bug)
