"""A pair survives the exit of either node while a quorum of the other members runs.

Members 0 and 2 have three nodes, and members 1 and 3 have two. One node of each trio is down, and a second one has been
restarted with its intact disk. All four members are ready and pay. Then one node of member 1 exits.

--control omits the two restarts.
--member-down uses one such trio and stops member 3 instead, so the failed takeover stops every payment of the network.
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

TAKEOVER_TIMEOUT = 45


def reproduce_fault():
    is_member_down = "--member-down" in sys.argv
    with Cluster(options=["--block-interval", "500ms"]) as cluster:
        for member in [0] if is_member_down else [0, 2]:
            leader = require_value(cluster.find_leader(member), f"member {member} has a leader")
            stopped_node, restarted_node = [node for node in cluster.members[member] if node is not leader]
            stopped_node.kill()
            time.sleep(3)
            if "--control" not in sys.argv:
                restarted_node.kill()
                restarted_node.start()
            require_value(
                cluster.wait_until_ready([leader, restarted_node], 30), f"two nodes of member {member} are ready"
            )
        if is_member_down:
            kill_member(cluster, 3)
        time.sleep(5)
        for member in range(3 if is_member_down else 4):
            submit_saved_payment(
                require_value(cluster.find_leader(member), f"member {member} has a leader"),
                "before",
                f"member-{(member + 1) % 3}",
                1,
            )

        survivor = require_value(cluster.find_leader(1), "member 1 has a leader")
        require_value(cluster.wait_until_ready(cluster.members[1], 30), "both nodes of member 1 are ready")
        cluster.members[1][1 - survivor.replica].kill()
        start = time.time()
        if wait_until(
            lambda: survivor.submit_payment("after", "member-0", 1, wait=1).status == 201, TAKEOVER_TIMEOUT, 0.2
        ):
            print(f"member 1 pays {time.time() - start:.1f} s after the exit of its follower")
            return None
        others = {
            member: leader.submit_payment("other", "member-1", 1, wait=3).body.get("status")
            for member in (0, 2, 3)
            if (leader := cluster.find_leader(member))
        }
        return (
            f"member 1 has not paid for {TAKEOVER_TIMEOUT} s ({2 * TAKEOVER_TIMEOUT} blocks) after the exit of its follower, and waits on "
            f"{survivor.get_status().get('waiting_on')!r}; status of a new payment of each other member: {others}"
        )


run_reproduction(reproduce_fault)
