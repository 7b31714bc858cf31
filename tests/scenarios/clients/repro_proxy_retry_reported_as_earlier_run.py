"""The first run of a file must not report its rows as "submitted before, not paid again".

Trigger: behind the shipped nginx settings, a follower is killed while it holds the run's bulk request.
The other members are paused for a moment, only so that the request lasts long enough to aim the kill.
With --control, the same kill hits a run that has the nodes' own URLs. With --haproxy, the shipped
HAProxy settings are used. Needs KUPARI_SOURCE.
"""

import sys
import time

sys.dont_write_bytecode = True
from support.clients import *

ROW_COUNT = 50


def reproduce_bug():
    kind = "haproxy-shipped" if "--haproxy" in sys.argv else "nginx-shipped"
    with Cluster(options=FAST_BLOCKS) as cluster, start_proxy(cluster, cluster.members[0], kind) as url:
        other_nodes = [node for node in cluster.nodes if node.member in (2, 3)]
        for attempt in range(4):
            require_value(cluster.wait_until_ready(cluster.nodes, 40), "every node is ready")
            leader = require_value(cluster.find_leader(0), "member-0 has a leader")
            followers = [node for node in cluster.members[0] if node is not leader]
            follower = followers[attempt % 2]
            urls = [get_url(node) for node in (follower, leader)] if IS_CONTROL else [url]
            # Round robin moves the bulk request to another node in each of these runs.
            for run in range(3):
                prefix = f"run-{attempt}-{run}"
                path = write_file(
                    cluster,
                    f"{prefix}.csv",
                    "id,payee,amount\n" + "".join(f"{prefix}-{row},member-1,100.00\n" for row in range(ROW_COUNT)),
                )
                for node in other_nodes:
                    node.pause()
                process = start_command(cluster, 0, urls, "pay", "--file", path, "--yes", "--allow-duplicates")
                wait_until(lambda: leader.get_payment_status(f"{prefix}-0") in ("queued", "pending"), 10, 0.005)
                follower.kill()
                for node in other_nodes:
                    node.resume()
                result = finish_command(process, 60)
                follower.start()
                print(f"exit code {result.returncode}: {result.stdout.strip().split('; see')[0]}")
                require_value(result.returncode == 0, f"the run succeeds: {result.stderr}")
                replayed_count = sum(row["replayed"] == "true" for row in read_result_rows(path))
                if replayed_count:
                    return f"{replayed_count} of {ROW_COUNT} new ids have replayed=true, although this run paid them"
                require_value(cluster.wait_until_ready(cluster.nodes, 40), "every node is ready")
                time.sleep(2)


run_reproduction(reproduce_bug)
