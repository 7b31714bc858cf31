# fixed:
# fixed: --remove
"""An attempt that timed out on a briefly paused follower overwrites a later, acknowledged low-balance alert.

The client repeats the call on the leader, and then sets another level. The race is tried in up to 60 rounds.
`--remove` makes the repeated call a DELETE. `--control` does not pause the follower.
"""

from support.client_calls import *

PATH = "/v1/balance/alert"


def call_until_acknowledged(node, *call):
    """Repeats `call` after a timeout or a retryable error, as a client does, and returns the body of its answer."""

    def attempt_call():
        response = node.call_api(*call)
        return response.status not in (0, 429, 503) and response

    response = require_value(wait_until(attempt_call, 30), f"node {node.name} answers {call}")
    assert response.status == 200, response
    return response.body


def reproduce_bug():
    first_call = ("DELETE", PATH, None) if "--remove" in sys.argv else ("PUT", PATH, {"low_below_minor": "1"})
    with create_cluster(replica_count=3) as cluster:
        for round_index in range(60):
            require_value(cluster.wait_until_ready(cluster.members[0], 30), "member 0 is ready")
            leader = require_value(wait_until(lambda: cluster.find_leader(0), 30), "member 0 has a leader")
            follower = next(node for node in cluster.members[0] if node is not leader)
            # Opens the connection.
            call_until_acknowledged(follower, "GET", "/v1/balance")
            if not IS_CONTROL:
                follower.pause()
            if follower.call_api(*first_call, timeout=0.3).status != 200:
                call_until_acknowledged(leader, *first_call)
            call_until_acknowledged(leader, "PUT", PATH, {"low_below_minor": "500"})
            follower.resume()
            time.sleep(0.3)
            alert = call_until_acknowledged(leader, "GET", "/v1/balance")["alert"]
            if (alert or {}).get("low_below_minor") != "500":
                return f"round {round_index}: the last call set low_below_minor 500, but the alert is {alert}"


run_reproduction(reproduce_bug)
