# fixed:
# fixed: --pair
"""A leader that reaches no quorum hands over to a sibling that does, and a pair survives a restart of its leader.

One follower reaches only one other member; its siblings reach all. The leader is restarted once, with its intact disk.

--pair uses a member with two nodes instead of three.
--control cuts the follower off from every other member, which is a strictly worse fault.
"""

import sys
import time

sys.dont_write_bytecode = True
from support.fault_cluster import Cluster, require_value, run_reproduction, submit_saved_payment, wait_until

HANDOVER_TIMEOUT = 75


def reproduce_fault():
    member = int("--pair" in sys.argv)
    with Cluster(options=["--block-interval", "500ms"]) as cluster:
        nodes, leader = (
            cluster.members[member],
            require_value(cluster.find_leader(member), f"member {member} has a leader"),
        )
        follower = next(node for node in nodes if node is not leader)
        reachable_members = [member] if "--control" in sys.argv else [member, 3]
        cluster.block_links({(follower, node) for node in cluster.nodes if node.member not in reachable_members})
        submit_saved_payment(leader, "before", "member-2", 1)
        time.sleep(1.2)
        leader.kill()
        if len(nodes) == 3:
            require_value(
                wait_until(lambda: cluster.find_leader(member), 10) is follower,
                "the impaired follower wins the election",
            )
        leader.start()
        start = time.time()
        if wait_until(
            lambda: any(
                node.submit_payment("after", "member-2", 1, wait=1).status == 201 and node.is_ready() for node in nodes
            ),
            HANDOVER_TIMEOUT,
            0.2,
        ):
            print(f"member {member} is ready and pays {time.time() - start:.1f} s after the restart")
            return None
        states = {
            node.name: (node.get_node_status().get("leading"), node.get_status().get("waiting_on")) for node in nodes
        }
        return (
            f"no node of member {member} has been ready for {HANDOVER_TIMEOUT} s, although all run and only {follower.name} lacks links; "
            f"the payment is {leader.get_payment_status('after')!r}; (leading, waiting_on): {states}"
        )


run_reproduction(reproduce_fault)
