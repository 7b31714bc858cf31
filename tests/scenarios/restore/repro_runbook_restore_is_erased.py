""" "Restore a backup" of docs/runbook.md, done "one node at a time", brings back the backup's queue and metadata.

Every node of member 0 loses its disk, and is started again with an empty directory, as its service unit would. The operator
then restores each node in turn, and waits until it is ready. --stopped leaves the nodes stopped until their turn.
With --control, all nodes are stopped, restored and started together.
"""

from restore_support import *


def reproduce_bug():
    with Network(replica_count=get_option("--replicas", 3)) as network:
        nodes = network.members[0]
        require_value(
            nodes[0].submit_payment("paid", "member-1", 100, wait=15, metadata={"order": "17"}).status == 201,
            "a payment is saved",
        )
        require_value(
            nodes[0]
            .submit_payment("scheduled", "member-1", 700, process_after=format_time(time.time() + 86_400))
            .status
            == 202,
            "a payment is queued",
        )
        time.sleep(1)
        backup_directory = create_backup(network, nodes[0])
        for node in nodes:
            node.replace_disk()
        if "--stopped" not in sys.argv:
            start_member(network, 0)
        if IS_CONTROL:
            restore_member(network, 0, backup_directory)
        for node in [] if IS_CONTROL else nodes:
            restore_node(network, node, backup_directory)
            node.start()
            if not network.wait_until_ready([node], 40):
                return f"the last step does not end for node {node.name}: {node.call_api('GET', '/readyz').body.get('detail')}"
        time.sleep(3)
        status, metadata = (
            nodes[0].get_payment_status("scheduled"),
            nodes[0].call_api("GET", "/v1/payments/paid").body.get("metadata"),
        )
        if status != "queued" or not metadata:
            return (
                f"every restore succeeded, but the backup's queued payment is {status}, its saved payment has metadata {metadata}, "
                f"and the warnings are {nodes[0].get_status().get('warnings')}"
            )


run_reproduction(reproduce_bug)
