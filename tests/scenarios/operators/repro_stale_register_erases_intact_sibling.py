"""A backup of any age is safe, and a committed write survives while one node of its quorum keeps its disk.

Member 0 has three nodes. Node 2 is declared lost. The declaration is then taken back as in docs/operations.md:
node 1 stops, node 0 stops 7 s later and is backed up, and all three start. The trio accepts a scheduled payment.
Later node 2 is declared lost again, and node 0 is restored from that backup and starts 5 s before node 1, whose
disk is intact. `--control` omits the first declaration, and keeps every other step.
"""

import re
import time

from support.operator_cluster import *


def set_lost_replicas(nodes, lost_replicas):
    for node in nodes:
        with open(node.config_file) as config_file:
            text = re.sub(r"lost_replicas = .*\n", "", config_file.read())
        with open(node.config_file, "w") as config_file:
            config_file.write((f"lost_replicas = {lost_replicas}\n" if lost_replicas else "") + text)


def reproduce_fault():
    with Cluster(options=["--block-interval", "500ms"]) as cluster:
        nodes = cluster.members[0]
        remaining_nodes, lost_node = nodes[:2], nodes[2]
        if not IS_CONTROL:
            lost_node.replace_disk()
            set_lost_replicas(remaining_nodes, [2])
            for node in remaining_nodes:
                stop_node(node)
                node.start()
            require_value(cluster.wait_until_ready(remaining_nodes, 30), "nodes 0 and 1 are ready without node 2")
        submit_saved_payment(nodes[0], "first", "member-1", 100)

        stop_node(lost_node)
        stop_node(nodes[1])
        time.sleep(7)
        stop_node(nodes[0])
        backup_directory = create_backup(cluster, nodes[0])
        set_lost_replicas(remaining_nodes, [])
        start_member(cluster, 0)

        response = nodes[1].submit_payment(
            "scheduled", "member-1", 700, process_after=format_time(time.time() + 86_400)
        )
        require_value(response.status == 202, "the scheduled payment is queued")
        submit_saved_payment(nodes[1], "second", "member-1", 100)
        time.sleep(2)

        lost_node.replace_disk()
        for node in remaining_nodes:
            stop_node(node)
        set_lost_replicas(remaining_nodes, [2])
        restore_node(cluster, nodes[0], backup_directory)
        nodes[0].start()
        time.sleep(5)
        print(f"node 0.0 alone: {nodes[0].call_api('GET', '/readyz').body}")
        nodes[1].start()
        require_value(cluster.wait_until_ready(remaining_nodes, 30), "nodes 0 and 1 are ready")
        wait_until(lambda: nodes[1].get_payment_status("scheduled") != "not_ready", 20)
        print("events:", [event["type"] for event in nodes[1].read_feed()])
        if (status := nodes[1].get_payment_status("scheduled")) != "queued":
            return f"an acknowledged payment is {status}, although node 0.1 kept the disk that had it"


run_reproduction(reproduce_fault)
