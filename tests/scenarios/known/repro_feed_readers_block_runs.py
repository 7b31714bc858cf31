"""26 idle long polls with limit=10000, which the documented limit admits, make that token's one-row run fail.

`--control` uses limit=100.
"""

import threading

from support.client_calls import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.members[0][0]
        path = f"/v1/events?after=latest&wait=40s&limit={100 if IS_CONTROL else 10000}"
        for _ in range(26):
            threading.Thread(target=node.call_api, args=("GET", path, None, 45), daemon=True).start()
        time.sleep(1)
        result = run_client(
            cluster,
            [node],
            "pay",
            "--yes",
            "--file",
            write_file(cluster, "run.csv", "id,payee,amount\na,member-1,1.00\n"),
        )
        require_value(
            result.returncode == 0 or "overloaded" in result.stderr, f"the run succeeds or gets 429: {result.stderr}"
        )
        return result.returncode and result.stderr.strip()


run_reproduction(reproduce_bug)
