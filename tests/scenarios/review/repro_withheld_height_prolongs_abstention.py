"""A restored member of four ends its abstention, also if a dishonest member answers none of its queries.

With --control, the fourth member is honest.
"""

import sys

sys.dont_write_bytecode = True
from support.dishonest_member import *

# The import above adds the harness to the path.
from support.steps import create_backup, restore_node, submit_saved_payment  # isort: skip

OPTIONS = ["--block-interval", "500ms", "--replicas", "1"]
TIMEOUT_SECONDS = 30


def reproduce_fault() -> str | None:
    with Cluster(options=OPTIONS) if IS_CONTROL else DishonestCluster(4, OPTIONS) as cluster:
        node = cluster.members[0][0]
        submit_saved_payment(node, "before", "member-1", 5)
        backup_directory = create_backup(cluster, node)
        node.kill()
        restore_node(cluster, node, backup_directory)
        node.start()
        if wait_until(node.is_ready, TIMEOUT_SECONDS):
            return None
        reason = str(wait_until(lambda: node.get_status().get("waiting_on"), 10))
        return f"after {TIMEOUT_SECONDS} s, member 0 waits on {reason!r}"


run_reproduction(reproduce_fault)
