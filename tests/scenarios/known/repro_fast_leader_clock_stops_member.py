"""One clock that is 4 days ahead stops a three-node member, with the default closing window.

The ledger and both siblings stay healthy. `--control` sets the clock ahead by 3 days, which is below half the window.
"""

from support.prelude import *


def reproduce_bug():
    cluster = create_cluster("--closing-window", "168h", replica_count=3)
    offset_files = {node: start_with_faketime(cluster, node) for node in cluster.members[0]}
    with cluster:
        leader = require_value(cluster.find_leader(0), "member 0 has a leader")
        submit_saved_payment(leader, "before", "member-1", 1)
        set_clock_offset(offset_files[leader], "+3d" if IS_CONTROL else "+4d")
        time.sleep(2)
        submit_saved_payment(cluster.members[1][0], "incoming", "member-0", 500)
        is_saved = wait_until(
            lambda: any(
                node.submit_payment("outgoing", "member-1", 7, wait=2).status == 201 for node in cluster.members[0]
            ),
            40,
        )
        is_received = wait_until(lambda: "incoming" in list_received_ids(leader), 5, 0.5)
        if not (is_saved and is_received):
            return (
                f"after 40 s the outgoing payment is {leader.get_payment_status('outgoing')}, the incoming one is "
                f"{'in' if is_received else 'not in'} the feed, the leader is {'unchanged' if cluster.find_leader(0) is leader else 'another node'}, "
                f"and waiting_on is {[node.get_status().get('waiting_on') for node in cluster.members[0]]}"
            )


run_reproduction(reproduce_bug)
