"""The feed continues after more entries without events than one step of the leader reads."""

from concurrent.futures import ThreadPoolExecutor

from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster, ThreadPoolExecutor(32) as executor:
        node = cluster.nodes[0]
        cancel_id = lambda index: wait_until(lambda: cancel_payment(node, f"unused-{index}").status == 404, 30)
        require_value(all(executor.map(cancel_id, range(4500))), "the ids are cancelled")
        submit_saved_payment(node, "row", "member-1", 1)
        page = node.call_api("GET", "/v1/events?limit=1", timeout=10)
        require_value(page.status == 200, "the feed is readable")
        return not page.body["data"] and "an empty page precedes the payment's event"


run_reproduction(reproduce_bug)
