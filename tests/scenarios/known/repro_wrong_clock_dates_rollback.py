# fixed:
"""A restored node whose clock is an hour ahead dates `member.rolled_back` by that clock.

The ledger and all other members are reachable and have the right time. `--control` leaves the node's clock right.
"""

import datetime

from support.prelude import *

OFFSET_SECONDS = 3600


def reproduce_bug() -> str | None:
    with create_cluster() as cluster:
        node = cluster.nodes[0]
        restore_node(cluster, node, create_backup(cluster, node))
        start_with_faketime(cluster, node, "+0" if IS_CONTROL else f"+{OFFSET_SECONDS}")
        require_value(cluster.wait_until_ready([node], 60), "the restored node is ready")
        events = wait_until(
            lambda: [event for event in node.read_feed() or [] if event["type"] == "member.rolled_back"], 30
        )
        timestamp = require_value(events, "the feed has a member.rolled_back event")[0]["timestamp"]
        error_seconds = datetime.datetime.fromisoformat(timestamp).timestamp() - time.time()
        if error_seconds > OFFSET_SECONDS / 2:
            return f"the timestamp of member.rolled_back is {error_seconds:.0f} s in the future"
        return None


run_reproduction(reproduce_bug)
