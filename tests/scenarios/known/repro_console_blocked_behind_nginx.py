"""Behind the shipped nginx, nobody can sign in to the console while one follower of three is hung.

A sign-in needs three concurrent requests, so round robin gives one to the hung node. The console aborts it after 20 s,
before nginx's 75 s, so nginx neither repeats it nor marks the node as failed. `--control` kills the follower instead.
`--haproxy` replaces nginx.
"""

from support.browser import start_browser
from support.client_calls import *
from support.clients import start_proxy

ATTEMPT_COUNT = int(get_argument("--attempts", 2))


def reproduce_bug():
    kind = "haproxy-shipped" if "--haproxy" in sys.argv else "nginx-shipped"
    with (
        create_cluster(replica_count=3) as cluster,
        start_proxy(cluster, cluster.members[0], kind) as url,
        start_browser(cluster) as page,
    ):
        leader = require_value(cluster.find_leader(0), "member 0 has a leader")
        follower = next(node for node in cluster.members[0] if node is not leader)
        page.open_console(url)
        follower.kill() if IS_CONTROL else follower.pause()
        submit_saved_payment(leader, "probe", "member-1", 1)
        for _ in range(ATTEMPT_COUNT):
            page.submit_token(leader.token)
            if wait_until(lambda: page.is_visible("#application"), 22):
                return None
            print_log("sign-in error:", page.get_text("#sign-in-error"))
        require_value(leader.is_ready(), "the member is ready")
        return f"{ATTEMPT_COUNT} of {ATTEMPT_COUNT} sign-ins failed, although the member is ready on two nodes"


run_reproduction(reproduce_bug)
