"""A restore is reported as a rollback, but a cancelled payment in the backup's pending batch is paid unconfirmed.

A trio loses its links to the other members, and its leader those to its siblings. The leader logs a batch that
it cannot commit, and is stopped. The other two nodes cancel its payment.
The member is then restored with `kupari restore` from a `kupari backup` of the stopped node.
By default the submission gets no answer. With `--scheduled` it gets 202.
`--control` stops the leader before a scheduled payment is due, so that the backup has it in the queue.
"""

import sys

sys.dont_write_bytecode = True
from support.prelude import *


def try_cancellation(node):
    response = cancel_payment(node, "cancelled")
    return response.status in (200, 404) or "has taken effect" in response.body.get("detail", "")


def reproduce_bug():
    is_scheduled = IS_CONTROL or "--scheduled" in sys.argv
    with create_cluster(replica_count=3) as cluster:
        nodes, payee = cluster.members[0], cluster.members[1][0]
        submit_saved_payment(nodes[0], "first", "member-1", 5)
        if is_scheduled:
            due_time = time.time() + 4
            response = nodes[0].submit_payment("cancelled", "member-1", 700, process_after=format_time(due_time))
            require_value(response.status == 202, "the payment is accepted")
            time.sleep(max(0, due_time - time.time() - (2 if IS_CONTROL else 0.2)))
        leader = require_value(cluster.find_leader(0), "member 0 has a leader")
        siblings = [node for node in nodes if node is not leader]
        cluster.block_links(
            {(node, peer) for node in nodes for peer in cluster.nodes if peer.member != 0}
            | {(leader, sibling) for sibling in siblings}
        )
        if not is_scheduled:
            time.sleep(0.2)
            response = leader.call_api(
                "POST", "/v1/payments", {"id": "cancelled", "payee": "member-1", "amount_minor": "700"}
            )
            require_value(response.status in (0, 503), f"the submission gets no definite answer, got {response.status}")
        elif not IS_CONTROL:
            time.sleep(2)
        leader.kill()
        require_value(wait_until(lambda: try_cancellation(siblings[0]), 20, 0.3), "the cancellation takes effect")
        kill_member(cluster, 0)
        backup_directory = create_backup(cluster, leader)
        cluster.partition_members()
        restore_member(cluster, 0, backup_directory)
        rollbacks = require_value(list_events(nodes[0], "member.rolled_back"), "the rollback is reported")
        if wait_until(lambda: "cancelled" in list_received_ids(payee), 6, 0.5):
            return f"the cancellation took effect, member.rolled_back has {rollbacks}, and the payee received the payment without a confirmation"
        print_log(
            "payment:", nodes[0].get_payment_status("cancelled"), get_payment(nodes[0], "cancelled").get("waiting_on")
        )
        require_value(nodes[0].get_payment_status("cancelled") != "not_found", "the backup has the payment")


run_reproduction(reproduce_bug)
