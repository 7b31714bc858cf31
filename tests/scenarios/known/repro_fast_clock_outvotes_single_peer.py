# fixed:
"""A node with a single peer dates payments by its own fast clock, although that peer and the ledger are correct.

Of three members, one is down. Member 0 restarts 20 s ahead while the ledger runs.
Needs faketime. `--control` restarts it with the correct clock.
"""

import datetime

from support.prelude import *


def reproduce_bug() -> str | None:
    with create_cluster(member_count=3, block_interval="2m") as cluster:
        node = cluster.nodes[0]
        node.kill()
        cluster.nodes[2].kill()
        start_with_faketime(cluster, node, "+0" if IS_CONTROL else "+20")
        require_value(cluster.wait_until_ready([node], 60), "member 0 is ready")
        time.sleep(1)
        submit_saved_payment(node, "first", "member-1", 1)
        accepted_at = datetime.datetime.fromisoformat(get_payment(node, "first")["accepted_at"])
        error_seconds = accepted_at.timestamp() - time.time()
        if error_seconds > 10:
            return f"accepted_at is {error_seconds:.0f} s ahead"
        return None


run_reproduction(reproduce_bug)
