"""A damaged history entry that a search finds is neither reported nor repaired, although both siblings have it.

One byte of an old entry changes on a running node of a trio. `--control` leaves it unchanged.
"""

from support.storage import *


def reproduce_bug():
    with create_cluster(replica_count=3) as cluster:
        node = require_value(cluster.find_leader(0), "member 0 has a leader")
        fill_history(node, 4)
        if not IS_CONTROL:
            invert_byte(os.path.join(node.data_directory, "history"), 5000)
        submit_saved_payment(node, "recent", "member-2", 5, reference="recent-reference")

        def search_recent_payment():
            return node.call_api("GET", "/v1/payments?reference=recent-reference", timeout=10)

        if wait_until(lambda: search_recent_payment().status == 200, 20, 1):
            return None
        response, status = search_recent_payment(), node.get_status()
        return f"after 20 s a search still gets {response.status} {response.body.get('detail')}; ready={status.get('ready')} warnings={status.get('warnings')}"


run_reproduction(reproduce_bug)
