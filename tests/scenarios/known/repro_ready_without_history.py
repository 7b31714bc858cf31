"""A node whose history file was lost is ready before it has copied that back, so losing its sibling then destroys the feed for good.

The nodes of a pair have a 20 Mbit/s link. One restarts without its history. Once it is ready, the other one loses its disk.
`--control` also removes the index, so the node has lost more data, and is ready only after a complete copy.
"""

from support.storage import *


def reproduce_bug():
    cluster = create_cluster(replica_count=2)
    proxies = create_sibling_proxies(cluster, 0)
    with cluster:
        nodes = cluster.members[0]
        fill_history(nodes[0], 4)
        leader = require_value(cluster.find_leader(0), "member 0 has a leader")
        follower = nodes[1 - leader.replica]
        follower.kill()
        start_member(cluster, 0)
        time.sleep(2)
        follower.kill()
        os.remove(os.path.join(follower.data_directory, "history"))
        if IS_CONTROL:
            shutil.rmtree(os.path.join(follower.data_directory, "index"))
        for proxy in proxies:
            proxy.bytes_per_second = int(get_argument("--bytes-per-second", 2_500_000))
        start_member(cluster, 0)
        print_log("/readyz:", follower.call_api("GET", "/readyz").status, follower.get_status().get("warnings"))
        leader.replace_disk()
        for proxy in proxies:
            proxy.bytes_per_second = None
        leader.start()
        if wait_until(lambda: leader.is_ready() and follower.read_feed(), 25, 1):
            return None
        statuses = [follower.get_payment_status(f"old-{index}-0") for index in range(4)]
        return (
            f"is_feed_readable={follower.read_feed() is not None}, saved payments are {statuses}, and the rebuilt node "
            f"waits on: {leader.get_status().get('waiting_on')}"
        )


run_reproduction(reproduce_bug)
