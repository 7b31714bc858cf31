"""`total_minor` of an `account.deposited` event "is the sum of all events of this type and their corrections" (docs/api.md).

Member 0 deposits once under 0.1.0 (KUPARI_OLD_BINARY) and once after the upgrade. `--control` omits the first deposit.
"""

import os
import time

from support.operator_cluster import *


def reproduce_fault():
    with Cluster(
        require_value(os.environ.get("KUPARI_OLD_BINARY"), "KUPARI_OLD_BINARY is set"),
        options=["--block-interval", "500ms"],
    ) as cluster:
        if not IS_CONTROL:
            require_value(cluster.submit_deposit(0, 777, "before"), "the first deposit succeeds")
        time.sleep(2)
        servers = [cluster.ledger] + cluster.nodes
        for server in reversed(servers):
            stop_node(server)
        cluster.binary = os.path.abspath(os.environ["KUPARI_BINARY"])
        for server in servers:
            server.binary = cluster.binary
            server.start()
        require_value(cluster.wait_until_ready(cluster.nodes, 60), "every node is ready after the upgrade")
        require_value(cluster.submit_deposit(0, 11, "after"), "the second deposit succeeds")
        time.sleep(2)
        events = cluster.members[0][0].read_feed()
        deposits = [event["data"] for event in events if event["type"] == "account.deposited"]
        corrections = [event["data"] for event in events if event["data"].get("omitted_type") == "account.deposited"]
        require_value(deposits, "the feed has an account.deposited event")
        event_sum = sum(int(deposit["amount_minor"]) for deposit in deposits + corrections)
        total = int(deposits[-1]["total_minor"])
        if event_sum != total:
            return f"the account.deposited events and their corrections sum to {event_sum}, but total_minor is {total}"


run_reproduction(reproduce_fault)
