# fixed:
"""A token that a pair's sole writer has created is lost with that node's disk, although the sibling's disk is intact.

--control keeps the disk.
"""

from access_steps import *
from support.steps import start_member


def reproduce_bug():
    with create_cluster(replica_count=2) as cluster:
        writer = require_value(cluster.find_leader(0), "member 0 has a leader")
        cluster.members[0][1 - writer.replica].kill()
        token = create_token(writer, "erp", ["read"])
        writer.kill() if IS_CONTROL else writer.replace_disk()
        start_member(cluster, 0)
        status = call_api(writer, token, "GET", "/v1/balance").status
        require_value(status in (200, 401), f"the call has a definite answer, got {status}")
        return "a token whose creation was confirmed gets 401" if status == 401 else None


run_reproduction(reproduce_bug)
