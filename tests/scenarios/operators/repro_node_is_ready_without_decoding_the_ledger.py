"""A node that cannot decode the ledger's answers is not ready, so that a rolling upgrade stops at the first such node.

It still serves its clients. An outage of the ledger leaves it ready.
"""

from support.network import build_response
from support.prelude import *


def reproduce_bug():
    cluster = create_cluster()
    node = cluster.members[0][0]
    proxy = create_ledger_proxy(cluster, [node])
    with cluster:
        get_readiness = lambda query="": node.call_api("GET", "/readyz" + query)
        proxy.request_filter = lambda _: build_response("200 OK")
        if not wait_until(lambda: "can decode" in get_readiness().body.get("detail", ""), 30):
            return f"/readyz answers {get_readiness().status}, and the status says: {node.get_status()['settlement_stall']}"
        assert get_readiness("?scope=node").status == 200
        submit_saved_payment(node, "paid", "member-1", 1)
        proxy.request_filter = lambda _: build_response("502 Bad Gateway")
        if not wait_until(lambda: get_readiness().status == 200, 30):
            return f"the node is not ready during an outage of the ledger: {get_readiness().body}"


run_reproduction(reproduce_bug)
