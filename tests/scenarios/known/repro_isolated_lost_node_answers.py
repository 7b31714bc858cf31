# open:
"""Two nodes of a trio are declared lost while they run, cut off from everything but their clients. They keep answering.

They accept a payment after the remaining node has taken over. `--control` leaves them their link to the ledger.
"""

from support.prelude import *


def reproduce_bug():
    cluster = create_cluster(replica_count=3)
    survivor, *lost_nodes = cluster.members[0]
    ledger_proxy = create_ledger_proxy(cluster, lost_nodes)
    with cluster:
        submit_saved_payment(survivor, "before", "member-1", 1)
        if not IS_CONTROL:
            ledger_proxy.mode = "close"
        cluster.block_links({(node, peer) for node in lost_nodes for peer in cluster.nodes if peer not in lost_nodes})
        survivor.kill()
        config_path = pathlib.Path(survivor.config_file)
        config_path.write_text("lost_replicas = [1, 2]\n" + config_path.read_text())
        survivor.start()
        require_value(
            wait_until(lambda: survivor.submit_payment("paid", "member-1", 5, wait=1).status in (201, 202), 60),
            "the survivor accepts a payment",
        )
        survivor.call_api("POST", "/v1/payments/paid/confirm")
        require_value(
            wait_until(lambda: survivor.get_payment_status("paid") in PAID_STATUSES, 30), "the survivor pays it"
        )
        # A lost node that reads the ledger finds the survivor's record there.
        if IS_CONTROL:
            wait_until(lambda: not any(node.get_node_status().get("vouched") for node in lost_nodes), 30)
        if wait_until(lambda: lost_nodes[0].submit_payment("late", "member-1", 7, wait=1).status == 202, 10):
            require_value(survivor.get_payment_status("late") == "not_found", "the member lacks the payment")
            return "a node that is declared lost answers 202 to a payment that its member never pays"


run_reproduction(reproduce_bug)
