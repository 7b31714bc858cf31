"""Behind the shipped HAProxy, `kupari status` cannot name the cause and the console does not load while the member
has no leader, although a running node serves both. `--control` uses the shipped nginx with the same fault.
"""

import time

import isolation  # noqa: F401
from support.client_calls import run_client
from support.clients import start_proxy
from support.prelude import IS_CONTROL, Server, create_cluster, require_value, run_reproduction, wait_until


def reproduce_bug():
    kind = "nginx-shipped" if IS_CONTROL else "haproxy-shipped"
    with create_cluster(replica_count=3) as cluster, start_proxy(cluster, cluster.members[0], kind) as url:
        survivor, *others = cluster.members[0]
        proxy = Server(
            None, {"url": url, "config_file": "", "data_directory": "", "log_file": ""}, 0, "proxy", survivor.token
        )
        require_value(wait_until(lambda: run_client(cluster, [proxy], "status").returncode == 0, 20), "the proxy works")
        for node in others:
            node.kill()
        require_value(wait_until(lambda: survivor.call_api("GET", "/readyz?scope=node").status == 503, 20), "no leader")
        time.sleep(8)
        direct = run_client(cluster, [survivor], "status")
        require_value("waiting on" in direct.stderr, f"the node itself names the cause: {direct.stderr}")
        require_value(survivor.call_api("GET", "/console/").status == 200, "the node itself serves the console")
        for _ in range(5):
            proxied = run_client(cluster, [proxy], "status")
            console_status = proxy.call_api("GET", "/console/", timeout=15).status
            if "waiting on" in proxied.stderr and console_status == 200:
                return None
        return f"the console gets {console_status}, and kupari status prints {' '.join(proxied.stderr.split())!r}"


run_reproduction(reproduce_bug)
