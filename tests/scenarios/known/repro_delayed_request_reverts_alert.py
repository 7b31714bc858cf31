# fixed:
# fixed: --remove
"""An attempt that timed out on a briefly paused follower overwrites a later, acknowledged low-balance alert.

The client repeats the call on the leader, and then sets another level. The race is tried in up to 60 rounds.
`--remove` makes the repeated call a DELETE. `--control` does not pause the follower.
"""

from support.client_calls import *

PATH = "/v1/balance/alert"


def reproduce_bug():
    first_call = ("DELETE", PATH, None) if "--remove" in sys.argv else ("PUT", PATH, {"low_below_minor": "1"})
    with create_cluster(replica_count=3) as cluster:
        for round_index in range(60):
            require_value(cluster.wait_until_ready(cluster.members[0], 30), "member 0 is ready")
            leader = require_value(cluster.find_leader(0), "member 0 has a leader")
            follower = next(node for node in cluster.members[0] if node is not leader)
            require_value(follower.call_api("GET", "/v1/balance").status == 200, "a connection to the follower is open")
            if not IS_CONTROL:
                follower.pause()
            if follower.call_api(*first_call, timeout=0.3).status != 200:
                require_value(leader.call_api(*first_call).status == 200, "the repeated call succeeds")
            require_value(
                leader.call_api("PUT", PATH, {"low_below_minor": "500"}).status == 200, "the later call succeeds"
            )
            follower.resume()
            time.sleep(0.3)
            alert = leader.call_api("GET", "/v1/balance").body["alert"]
            if (alert or {}).get("low_below_minor") != "500":
                return f"round {round_index}: the last call set low_below_minor 500, but the alert is {alert}"


run_reproduction(reproduce_bug)
