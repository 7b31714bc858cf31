# fixed:
# fixed: --status
"""The shipped nginx keeps sending a third of all requests to a follower that is partitioned from the other nodes.

Its probe is /livez, which that node passes. `kupari status` then claims that the member cannot pay, which `--status`
checks on the follower itself. `--control` uses the shipped HAProxy with the same partition.
"""

from support.client_calls import *
from support.clients import start_proxy

REQUEST_COUNT = 30


def reproduce_bug():
    kind = "haproxy-shipped" if IS_CONTROL else "nginx-shipped"
    with create_cluster(replica_count=3) as cluster, start_proxy(cluster, cluster.members[0], kind) as url:
        leader = require_value(wait_until(lambda: cluster.find_leader(0), 20), "member-0 has a leader")
        follower, other_follower = (node for node in cluster.members[0] if node is not leader)
        cluster.block_links({(follower, node) for node in cluster.nodes if node is not follower})

        def is_follower_unavailable():
            return all(follower.call_api("GET", path).status == 503 for path in ["/readyz?scope=node", "/v1/balance"])

        require_value(wait_until(is_follower_unavailable, 30), "the partitioned follower answers 503")
        if "--status" in sys.argv:
            result = run_client(cluster, [follower], "status")
            require_value("waiting on" in result.stderr, f"the command names the cause: {result.stderr}")
            return result.stderr.strip() if "cannot pay" in result.stderr else None
        entry = {"url": url, "config_file": "", "data_directory": "", "log_file": ""}
        proxy = Server(None, entry, 0, "proxy", leader.token)

        def are_payments_accepted():
            responses = (proxy.submit_payment(f"row-{index}", "member-1", 1) for index in range(REQUEST_COUNT))
            return all(response.status in (200, 201, 202) for response in responses)

        is_available = wait_until(are_payments_accepted, 20)
        require_value(wait_until(lambda: leader.is_ready() and other_follower.is_ready(), 10), "two nodes are ready")
        if not is_available:
            return f"the proxy never accepted {REQUEST_COUNT} consecutive payments"


run_reproduction(reproduce_bug)
