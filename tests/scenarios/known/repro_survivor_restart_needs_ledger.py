"""A sole survivor cannot restart during a ledger outage although a quorum of members runs, so all payments stop.

Member 0 has declared one of its two nodes lost, and member 3 is down. `--control` leaves the ledger running.
"""

from support.storage import *


def reproduce_bug():
    with create_cluster(replica_count=2) as cluster:
        survivor, lost_node = cluster.members[0]
        lost_node.kill()
        cluster.declare_node_lost(lost_node)
        require_value(cluster.wait_until_ready([survivor], 30), "the survivor is ready")
        time.sleep(3)
        kill_member(cluster, 3)
        if not IS_CONTROL:
            cluster.ledger.kill()
        payer = cluster.members[1][0]
        submit_saved_payment(payer, "before", "member-2", 1)
        survivor.kill()
        survivor.start()
        if not wait_until(lambda: payer.submit_payment("after", "member-2", 1, wait=2).status == 201, 20, 0.5):
            return f"no member can pay; the survivor waits on: {survivor.get_status().get('waiting_on')}"


run_reproduction(reproduce_bug)
