# open:
"""A follower whose history is corrupted after its scrub stays ready, so losing its sibling then destroys the feed for good.

`--control` restarts the follower after the corruption, so that its scrub finds it.
"""

from support.storage import *


def reproduce_bug():
    with create_cluster(replica_count=2) as cluster:
        nodes = cluster.members[0]
        fill_history(nodes[0])
        leader = require_value(cluster.find_leader(0), "member 0 has a leader")
        follower = nodes[1 - leader.replica]
        # A restart empties the cache of entries.
        follower.kill()
        start_member(cluster, 0)
        invert_byte(os.path.join(follower.data_directory, "history"), 5000)
        if IS_CONTROL:
            follower.kill()
            start_member(cluster, 0)
        time.sleep(3)
        require_value(cluster.wait_until_ready(nodes, 30), "both nodes are ready")
        leader.replace_disk()
        leader.start()
        if not wait_until(lambda: leader.is_ready() and follower.read_feed(), 25, 1):
            require_value(follower.read_feed() is None, "the follower's damage is the cause")
            return "the follower was ready, but its feed is unreadable and it cannot refill its sibling"


run_reproduction(reproduce_bug)
