# fixed:
# fixed: --restore
# fixed: --not-repeated
"""An id is cancelled before the upgrade, and again after it (200 both times). The member then loses its disk, and a retry is paid.

Needs KUPARI_OLD_BINARY. `--restore` restores a backup from before the cancellation instead of starting with an empty disk.
With `--control`, only the cancellation after the upgrade is made. With `--not-repeated`, only the one before it is.
"""

from support.prelude import *


def reproduce_bug():
    options = ["--replicas", "1", "--block-interval", "500ms", "--deposit", str(DEPOSIT)]
    with Cluster(binary=os.environ["KUPARI_OLD_BINARY"], options=options) as cluster:
        (node, payee), servers = cluster.nodes[:2], [cluster.ledger] + cluster.nodes
        backup_directory = create_backup(cluster, node)
        require_value(node.submit_payment("cancelled", "member-1", DEPOSIT + 1).status == 202, "the payment is queued")
        if not IS_CONTROL:
            require_value(cancel_payment(node, "cancelled").status == 200, "the cancellation gets 200")
        for server in servers:
            server.kill()
            cluster.binary = server.binary = os.environ["KUPARI_BINARY"]
            server.start()
            time.sleep(1.5)
        require_value(cluster.wait_until_ready(cluster.nodes, 60), "the upgraded nodes are ready")
        if IS_CONTROL or "--not-repeated" not in sys.argv:
            require_value(
                cancel_payment(node, "cancelled").status == 200, "the cancellation after the upgrade gets 200"
            )
        submit_saved_payment(cluster.nodes[2], "funds", "member-0", 10)
        if "--restore" in sys.argv:
            restore_member(cluster, 0, backup_directory)
        else:
            node.replace_disk()
            start_member(cluster, 0)
        response = node.submit_payment("cancelled", "member-1", DEPOSIT + 1, wait=10)
        print_log(
            "retry:",
            response.status,
            response.body.get("status"),
            "failed_ids_lost:",
            get_member_status(node).get("failed_ids_lost"),
        )
        if wait_until(lambda: "cancelled" in list_received_ids(payee), 2, 0.5):
            return "an id was paid although its cancellation got 200"


run_reproduction(reproduce_bug)
