# fixed:
"""One member's slow clock shortens the default expiry after a failover during a partition and a ledger outage.

The followers of member 0 restart two days behind, and one takes over. It dates a new payment with the time of the
member's latest record. Needs faketime. `--control` keeps the correct clock.
"""

import datetime

from support.prelude import *


def reproduce_bug():
    with create_cluster(replica_count=3) as cluster:
        leader = require_value(wait_until(lambda: cluster.find_leader(0), 10), "member 0 has a leader")
        submit_saved_payment(leader, "first", "member-1", 1)
        cluster.ledger.kill()
        for follower in cluster.members[0]:
            if follower is not leader:
                follower.kill()
                start_with_faketime(cluster, follower, "+0" if IS_CONTROL else "-2d")
                require_value(cluster.wait_until_ready([follower], 30), "the follower is ready")
        time.sleep(12)
        cluster.partition_members([0], [1, 2, 3])
        time.sleep(1)
        leader.kill()
        node = require_value(wait_until(lambda: cluster.find_leader(0), 20), "a follower takes over")
        time.sleep(1)
        submit_time = time.time()
        require_value(node.submit_payment("rent", "member-1", 2 * DEPOSIT).status == 202, "rent is accepted")
        cluster.partition_members()
        cluster.ledger.start()
        submit_saved_payment(node, "second", "member-1", 1)
        payment = get_payment(node, "rent")
        error_seconds = submit_time + 86400 - datetime.datetime.fromisoformat(payment["expires_at"]).timestamp()
        if error_seconds > 10:
            return f"the default expiry of rent is {error_seconds:.0f} s early: {payment}"


run_reproduction(reproduce_bug)
