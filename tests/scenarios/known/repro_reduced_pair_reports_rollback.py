#!/usr/bin/env python3
# fixed:
# fixed: --sole-writer --keep-second
"""A pair that is reduced to one node reports a rollback and holds its queue, although the remaining log is complete.

It follows docs/operations.md: stop all nodes, change the address book, and delete network.json.
--control keeps both addresses and declares node 1 lost instead. --sole-writer stops the removed node first.
--keep-second keeps the data of node 1, which becomes node 0.
"""

import json
import os
import shutil
import sys
import time

sys.dont_write_bytecode = True
from support.fault_cluster import (
    Cluster,
    format_time,
    kill_member,
    require_value,
    run_reproduction,
    set_option,
    wait_until,
)


def remove_second_address(cluster, node):
    with open(os.path.join(cluster.root_directory, "net", "addresses.json")) as address_file:
        addresses = json.load(address_file)
    addresses["member-0"] = addresses["member-0"][:1]
    path = os.path.join(cluster.root_directory, "reduced-addresses.json")
    with open(path, "w") as address_file:
        json.dump(addresses, address_file)
    set_option(node, "address_book_file", path)
    os.remove(os.path.join(node.data_directory, "network.json"))


def reproduce_fault():
    with Cluster(options=["--replicas", "2", "--block-interval", "500ms"]) as cluster:
        node, second_node = cluster.members[0]
        response = node.submit_payment("scheduled", "member-1", 5, process_after=format_time(time.time() + 3600))
        require_value(response.status == 202, f"the payment is queued, got {response.body}")
        require_value(cluster.wait_until_ready(cluster.members[0], 30), "both nodes are ready")
        if "--sole-writer" in sys.argv:
            kept_node, removed_node = (second_node, node) if "--keep-second" in sys.argv else (node, second_node)
            removed_node.kill()
            has_paid = wait_until(
                lambda: kept_node.submit_payment("saved", "member-1", 1, wait=2).status in (200, 201), 30
            )
            require_value(has_paid, "the remaining node pays")
        kill_member(cluster, 0)
        if "--keep-second" in sys.argv:
            shutil.rmtree(node.data_directory)
            os.rename(second_node.data_directory, node.data_directory)
        if "--control" in sys.argv:
            set_option(node, "lost_replicas", [1])
        else:
            remove_second_address(cluster, node)
        node.start()
        require_value(cluster.wait_until_ready([node], 40), "node 0 is ready within 40 s")
        event_types = [event["type"] for event in node.read_feed()]
        waiting_on = node.call_api("GET", "/v1/payments/scheduled").body["waiting_on"]
        if "member.rolled_back" in event_types or waiting_on != "process_after":
            description = f"the feed has {event_types}, and the scheduled payment waits on {waiting_on}"
            print(f"BUG: {description}")
            return description
        return None


run_reproduction(reproduce_fault)
