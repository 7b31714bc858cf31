"""Payments must go on during a ledger outage while all honest members are connected, despite one Byzantine member.

Member 0 is down for a few blocks, and returns after the ledger has stopped. Byzantine member 3 endorses nothing, and sends members 1
and 2 one NameBlock message for a block that member 0 has missed. With --control, it does not send that message.
"""

import os
import sys
import time

sys.dont_write_bytecode = True
from support.coalition import (
    IS_CONTROL,
    ByzantineCluster,
    get_waiting_reason,
    print_log,
    require_value,
    run_reproduction,
    wait_until,
)

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", "45"))


def reproduce_fault():
    with ByzantineCluster(4, 1, ["--block-interval", "1s", "--replicas", "3"]) as cluster:
        nodes = [cluster.members[member][0] for member in cluster.honest_members]
        for node in cluster.members[0]:
            node.kill()
        for _ in range(4):
            cluster.wait_for_next_block()
        height = cluster.get_height()
        time.sleep(0.3)
        cluster.ledger.kill()
        for node in cluster.members[0]:
            node.start()
        require_value(
            cluster.wait_until_ready(cluster.nodes, 60), "all honest nodes are ready during the ledger outage"
        )
        cluster.send_command("set_endorsing", value=False)

        def list_statuses(payment_id):
            return [
                node.submit_payment(payment_id, f"member-{(node.member + 1) % 3}", 100).body.get("status")
                for node in nodes
            ]

        require_value(
            wait_until(lambda: list_statuses("before") == ["saved"] * 3, 20, 0.2),
            "the honest members pay during the ledger outage",
        )
        if not IS_CONTROL:
            cluster.send_command("request_block", sender=3, recipients=[1, 2], height=height - 1)
        time.sleep(1)
        if wait_until(lambda: list_statuses("after") == ["saved"] * 3, TIMEOUT_SECONDS, 0.2):
            return None
        description = (
            f"{TIMEOUT_SECONDS} s after one message of member 3, the payments of members 0 to 2 are {list_statuses('after')}; "
            f"member 1 waits on {get_waiting_reason(nodes[1])!r}"
        )
        cluster.ledger.start()
        print_log(
            "saved after the ledger returned:",
            bool(wait_until(lambda: set(list_statuses("after")) <= {"saved", "settled"}, 40, 0.2)),
        )
        return description


run_reproduction(reproduce_fault)
