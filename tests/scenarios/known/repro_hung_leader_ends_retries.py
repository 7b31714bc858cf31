"""`kupari pay` fails if the leader hangs during the call and is the last URL, although a sibling leads a second later.

Both followers answer 503 for the change of leader, the hung node uses up --retry-timeout, and the client never asks the
followers again. It is a race, so the script repeats it for 35 s. `--control` kills the leader instead.
"""

from support.client_calls import *


def reproduce_bug():
    with create_cluster(replica_count=3) as cluster:
        deadline = time.monotonic() + 35
        while time.monotonic() < deadline:
            require_value(cluster.wait_until_ready(cluster.nodes, 30), "every node is ready")
            leader = require_value(cluster.find_leader(0), "member 0 has a leader")
            nodes = sorted(cluster.members[0], key=lambda node: node is leader)
            leader.kill() if IS_CONTROL else leader.pause()
            result = run_client(cluster, nodes, "pay", "--payee", "member-1", "--amount", "1.00")
            print_log(result.returncode, result.stdout.strip(), result.stderr.strip())
            if result.returncode != 0:
                require_value(nodes[0].is_ready(), "the member is ready")
                return f"the command exits with {result.returncode}: {result.stderr.splitlines()[-1]}"
            leader.resume()
            leader.start()
            time.sleep(2)


run_reproduction(reproduce_bug)
