# open:
"""A seal omits a saved payment after all of its endorsers have lost their disks.

Member 0 pays member 1 while member 3 is down. Members 0 to 2 lose their disks before a checkpoint. All four start again and reach the
ledger, and member 0 closes its account. With --control, member 2 keeps its disk.
"""

from support.prelude import *

AMOUNT = 60000


def reproduce_bug() -> str | None:
    with create_cluster("--closing-window", "16s") as cluster:
        cluster.nodes[3].kill()
        submit_saved_payment(cluster.nodes[0], "lost", "member-1", AMOUNT)
        for node in cluster.nodes:
            node.kill()
        for node in cluster.nodes[: 2 if IS_CONTROL else 3]:
            node.replace_disk()
        for node in cluster.nodes:
            node.start()
        close_account(cluster, 0)
        released_amount = require_value(
            wait_until(lambda: int(cluster.get_account(0)["withdrawn_minor"]), 90, 0.2), "the ledger releases the funds"
        )
        if released_amount > DEPOSIT - AMOUNT:
            return f"the ledger released {released_amount} of {DEPOSIT} to the payer of a saved payment of {AMOUNT}"
        return None


run_reproduction(reproduce_bug)
