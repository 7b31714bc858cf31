"""`pay --id` omits "submitted before" for an id that is already paid, if its token is at its rate limit.

With --control, the node has the default rate.
"""

import json

from support.client_calls import *


def reproduce_bug():
    cluster = create_cluster()
    node = cluster.nodes[0]
    if not IS_CONTROL:
        set_config_values(node.config_file, max_requests_per_second=1)
    with cluster:
        arguments = ["pay", "--id", "INV-1", "--payee", "member-1", "--amount", "1", "--json"]
        require_value(run_client(cluster, [node], *arguments).returncode == 0, "the first command pays")
        values = []
        for _ in range(5):
            result = run_client(cluster, [node], *arguments)
            require_value(result.returncode == 0, f"the repeat succeeds: {result.stderr}")
            values.append(json.loads(result.stdout).get("replayed"))
        if values != [True] * len(values):
            return f"the repeats of a paid id have replayed = {values}"


run_reproduction(reproduce_bug)
