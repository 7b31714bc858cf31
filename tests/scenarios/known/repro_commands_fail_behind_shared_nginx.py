"""Behind the shipped nginx, concurrent commands fail while one follower of three is hung.

The client's 15 s timeout precedes nginx's 75 s, so the hung node stays in the rotation. With other traffic, all three
attempts of a call can reach it. `--control` kills the follower instead. `--haproxy` replaces nginx.
"""

import concurrent.futures
import random
import threading

from support.client_calls import *
from support.clients import start_proxy

COMMAND_COUNT = 150


def reproduce_bug():
    kind = "haproxy-shipped" if "--haproxy" in sys.argv else "nginx-shipped"
    with create_cluster(replica_count=3) as cluster, start_proxy(cluster, cluster.members[0], kind) as url:
        leader = require_value(cluster.find_leader(0), "member 0 has a leader")
        follower = next(node for node in cluster.members[0] if node is not leader)
        entry = {"url": url, "config_file": "", "data_directory": "", "log_file": ""}
        proxy = Server(cluster.binary, entry, token=leader.token)
        follower.kill() if IS_CONTROL else follower.pause()
        is_finished = threading.Event()

        def poll_status():
            while not is_finished.wait(random.uniform(0, 0.04)):
                proxy.call_api("GET", "/v1/status", timeout=0.05)

        threading.Thread(target=poll_status, daemon=True).start()
        with concurrent.futures.ThreadPoolExecutor(COMMAND_COUNT) as executor:
            commands = []
            for _ in range(COMMAND_COUNT):
                commands.append(executor.submit(run_client, cluster, [proxy], "balance"))
                time.sleep(0.05)
        is_finished.set()
        require_value(leader.is_ready(), "the member is ready")
        errors = [command.result().stderr.strip() for command in commands if command.result().returncode != 0]
        if errors:
            return f"{len(errors)} of {COMMAND_COUNT} commands failed: {errors[0]}"


run_reproduction(reproduce_bug)
