# fixed:
# fixed: --restore
# fixed: --receipt-backup
"""After a reported rollback, a saved payment has the status `cancelled`, which means never paid.

A trio's leader is cut off, logs a cancellation that it cannot commit, and is killed. The other two nodes pay that
scheduled payment, and then lose their disks. The member recovers from the former leader's log.
`--restore` restores all three nodes from a backup of that node instead.
`--pair` uses two nodes, so that only the sole writer loses its disk.
`--payment` pays member 1 instead of the ledger: the status is then corrected, but the feed has two final events.
`--control` sends no cancellation to the former leader.
"""

import sys

sys.dont_write_bytecode = True
from support.prelude import *


def reproduce_bug():
    with create_cluster(replica_count=2 if "--pair" in sys.argv else 3).disable_receipt_backup() as cluster:
        cluster.expects_lost_ids = True
        nodes, payee = cluster.members[0], "member-1" if "--payment" in sys.argv else "ledger"
        response = nodes[0].submit_payment("paid", payee, 700, process_after=format_time(time.time() + 6))
        require_value(response.status == 202, "the payment is accepted")
        time.sleep(1)
        leader = require_value(cluster.find_leader(0), "member 0 has a leader")
        siblings = [node for node in nodes if node is not leader]
        cluster.block_links({(leader, peer) for peer in cluster.nodes if peer is not leader})
        time.sleep(0.2)
        if not IS_CONTROL:
            require_value(cancel_payment(leader, "paid").status in (0, 503), "the cancellation gets no definite answer")
        leader.kill()
        require_value(
            wait_until(lambda: siblings[0].get_payment_status("paid") in PAID_STATUSES, 30, 0.2), "the payment is saved"
        )
        time.sleep(1)
        kill_member(cluster, 0)
        cluster.partition_members()
        if "--restore" in sys.argv:
            restore_member(cluster, 0, create_backup(cluster, leader))
        else:
            for sibling in siblings:
                sibling.replace_disk()
            start_member(cluster, 0)
        require_value(list_events(leader, "member.rolled_back"), "the rollback is reported")
        time.sleep(3)
        require_value(get_saved_balance(leader) == DEPOSIT - 700, "the balance has the payment")
        status, cancellation_status = leader.get_payment_status("paid"), cancel_payment(leader, "paid").status
        event_types = [event["type"] for event in require_value(leader.read_feed(), "the feed is readable")]
        description = f"the saved payment has the status {status}, a cancellation gets {cancellation_status}, and the feed has {event_types}"
        if status == "cancelled" or cancellation_status in (200, 404) or "payment.cancelled" in event_types:
            return description
        print_log(description)


run_reproduction(reproduce_bug)
