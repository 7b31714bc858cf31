"""Damage is repaired from siblings, and the node rejoins by itself.

A follower of a trio restarts, and every read of its file `witness` fails with EIO, as for a bad sector.
With --control, the file has a wrong checksum instead.
"""

import pathlib
import sys

sys.dont_write_bytecode = True
from support.outside import *


def reproduce_fault():
    with Cluster(options=["--block-interval", "1s"]) as cluster:
        leader = require_value(cluster.find_leader(0), "member-0 has a leader")
        follower = cluster.members[0][(leader.replica + 1) % 3]
        path = pathlib.Path(follower.data_directory, "witness")
        require_value(wait_until(path.exists, 20), "the follower has a witness file")
        follower.kill()
        if IS_CONTROL:
            path.write_bytes(b"\xff" * 64)
            follower.start()
        else:
            require_value(wait_until(start_with_read_errors(follower, [path], "1+"), 20), "a read fails")
        if not cluster.wait_until_ready([follower], 60):
            return f"the node has not rejoined after 60 s: {follower.get_status().get('waiting_on')}"


report_verdict(reproduce_fault)
