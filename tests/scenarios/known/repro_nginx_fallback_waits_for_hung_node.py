"""Behind the shipped nginx settings, a request must not wait for a hung node whose probe has just failed.

Node 1 of a pair is paused, and node 0 is stopped for 12 s while a client repeats GET /v1/balance. `--control` keeps node 0 running.
`--source DIRECTORY` takes packaging/proxies/nginx.conf from there instead of KUPARI_SOURCE.
"""

import concurrent.futures
import copy
import urllib.parse

from support.clients import start_proxy
from support.prelude import *

REQUEST_TIMEOUT_SECONDS = 40


def reproduce_bug() -> str | None:
    os.environ["KUPARI_SOURCE"] = get_argument("--source", os.environ["KUPARI_SOURCE"])
    cluster = create_cluster(replica_count=2)
    survivor, hung_node = cluster.members[0]
    # The shipped settings have three addresses.
    with cluster, start_proxy(cluster, [survivor, survivor, hung_node], "nginx-shipped") as url:
        client = copy.copy(survivor)
        client.port, client.idle_connections = urllib.parse.urlparse(url).port, type(client.idle_connections)()
        hung_node.pause()
        require_value(
            wait_until(lambda: survivor.submit_payment("alone", "member-1", 1, wait=2).status == 201, 30),
            "node 0 pays alone",
        )
        with concurrent.futures.ThreadPoolExecutor(20) as executor:
            if not IS_CONTROL:
                survivor.kill()
            futures = []
            for _ in range(20):
                futures.append(executor.submit(client.call_api, "GET", "/v1/balance", None, REQUEST_TIMEOUT_SECONDS))
                time.sleep(0.6)
            survivor.start()
            require_value(cluster.wait_until_ready([survivor], 20), "node 0 is ready within 20 s")
        responses = [future.result() for future in futures]
        print_log("statuses:", [response.status for response in responses])
        if timeout_count := sum(response.status == 0 for response in responses):
            return f"{timeout_count} of 20 requests got no response in {REQUEST_TIMEOUT_SECONDS} s, although node 0 was ready"
        return None


run_reproduction(reproduce_bug)
