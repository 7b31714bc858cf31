# fixed:
# fixed: --all
# fixed: --hung
"""Behind the shipped nginx settings, a stall of a few seconds must not make nginx refuse requests after it has ended.

One node of a pair is stopped for maintenance, and the other is paused until nginx has marked both as failed. With `--hung`,
the first node stays paused instead. `--all` pauses and resumes all nodes of a trio. `--control` pauses nothing. Needs KUPARI_SOURCE.
"""

import concurrent.futures
import copy
import pathlib
import urllib.parse

from support.clients import start_proxy
from support.prelude import *


def reproduce_bug() -> str | None:
    cluster = create_cluster(replica_count=3 if "--all" in sys.argv else 2)
    nodes = list(cluster.members[0])
    # The shipped settings have three addresses.
    with cluster, start_proxy(cluster, (nodes + nodes)[:3], "nginx-shipped") as url:
        client = copy.copy(nodes[0])
        client.port, client.idle_connections = urllib.parse.urlparse(url).port, type(client.idle_connections)()
        error_log = pathlib.Path(cluster.root_directory, f"proxy-{client.port}", "error.log")
        if "--hung" in sys.argv:
            nodes.pop().pause()
        elif "--all" not in sys.argv:
            nodes.pop().kill()

        def is_member_available() -> bool:
            return all(node.call_api("GET", "/v1/balance").status == 200 for node in nodes)

        def is_every_node_marked() -> bool:
            executor.submit(client.call_api, "GET", "/v1/balance", timeout=12)
            return "no live upstreams" in error_log.read_text()

        require_value(wait_until(is_member_available, 30), "the member works")
        with concurrent.futures.ThreadPoolExecutor(60) as executor:
            if not IS_CONTROL:
                for node in nodes:
                    node.pause()
                require_value(wait_until(is_every_node_marked, 30, 0.25), "nginx marks every node as failed")
                for node in nodes:
                    node.resume()
            require_value(wait_until(is_member_available, 30), "the member works again")

            # nginx buffers this body in a file, and must not decode the id.
            rows = [{"id": f"invoice/{index}", "payee": "member-1", "amount_minor": "1"} for index in range(1000)]
            for method, path, body, expected_status in [
                ("POST", "/v1/payments/bulk", rows, 200),
                ("GET", "/v1/payments/invoice%2F999", None, 200),
                # Only a node rejects this cursor. nginx by itself answers 200.
                ("GET", "/v1/events/stream?after=invalid", None, 400),
            ]:
                deadline = time.monotonic() + 30
                while (response := client.call_api(method, path, body, 30)).status == 503:
                    require_value(time.monotonic() < deadline, "the member has a leader")
                    time.sleep(0.1)
                if response.status != expected_status:
                    return f"{method} {path} got {response.status} while a node answered, expected {expected_status}"
        return None


run_reproduction(reproduce_bug)
