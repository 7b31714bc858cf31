"""Payments go on during a ledger outage, a restarted member recovers by itself, and /readyz names the cause.

While member 0 is down, member 1 deposits and spends more than its opening balance. The ledger stops, and member 0 starts with its
intact disks. All four members are connected.

--control has member 1 spend less than its opening balance.
"""

import sys
import time

sys.dont_write_bytecode = True
from support.fault_cluster import (
    Cluster,
    kill_member,
    require_value,
    run_reproduction,
    submit_saved_payment,
    wait_until,
)

RECOVERY_TIMEOUT = 60


def reproduce_fault():
    with Cluster(options=["--block-interval", "500ms", "--deposit", "100000"]) as cluster:
        node = cluster.members[0][0]
        time.sleep(2)
        kill_member(cluster, 0)
        require_value(cluster.submit_deposit(1, 50000, "deposit"), "the deposit is confirmed")
        submit_saved_payment(cluster.members[1][0], "large", "member-2", 90000 if "--control" in sys.argv else 120000)
        cluster.ledger.kill()
        for other in cluster.members[0]:
            other.start()
        if wait_until(lambda: node.submit_payment("after", "member-3", 1, wait=1).status == 201, RECOVERY_TIMEOUT, 0.2):
            return None
        status = node.get_status()
        return (
            f"member 0 has not paid for {RECOVERY_TIMEOUT} s with {status['member_status']['connected_member_count']} members connected, waits on "
            f"{status['waiting_on']!r}, and /v1/balance gets {node.call_api('GET', '/v1/balance').status}"
        )


run_reproduction(reproduce_fault)
