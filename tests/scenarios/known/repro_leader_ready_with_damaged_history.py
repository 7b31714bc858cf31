"""A leader with damaged history is ready while the sibling with the only intact copy is down.

An operator who trusts `/readyz` may then replace that sibling's disk. The leader must stay in its load balancer, though.
`--control` damages nothing, and expects a ready leader.
"""

from support.storage import *


def reproduce_bug():
    with create_cluster(replica_count=2) as cluster:
        nodes = cluster.members[0]
        fill_history(nodes[0], 4)
        leader = require_value(cluster.find_leader(0), "member 0 has a leader")
        nodes[1 - leader.replica].kill()
        require_value(
            wait_until(lambda: leader.submit_payment("alone", "member-1", 1, wait=1).status == 201, 30),
            "the leader pays alone",
        )
        leader.kill()
        if not IS_CONTROL:
            invert_byte(os.path.join(leader.data_directory, "history"), 60)
        leader.start()
        require_value(
            wait_until(lambda: leader.submit_payment("restarted", "member-1", 1, wait=1).status == 201, 30),
            "the leader pays after its restart",
        )
        if IS_CONTROL:
            return None if wait_until(leader.is_ready, 10) else "an intact leader is not ready"
        require_value(
            wait_until(lambda: "awaits repair" in str(leader.get_status().get("warnings")), 10), "the damage is found"
        )
        if wait_until(leader.is_ready, 3):
            return "the leader is ready, although only its stopped sibling has an intact history"
        if not wait_until(lambda: leader.call_api("GET", "/readyz?scope=node").status == 200, 10):
            return "a load balancer has no node of the member"
        start_member(cluster, 0)


run_reproduction(reproduce_bug)
