# fixed: --lost-node
# fixed:
# fixed: --reconciled
# fixed: --reconciled --receipt-backup
# fixed: --volume-snapshot
"""An accepted payment on a trio's one intact node survives an abandoned log with a higher ballot.

The set-up is that of `abandoned_backup_outranks_intact_logs --one-intact`. By default, the abandoned backup has the same id with another
payee and amount. With `--reconciled`, it has a reconciliation of the payee instead. With `--volume-snapshot`, it is a volume snapshot.
With `--lost-node`, node 1 is declared lost. `--control` keeps the clock correct.
"""

from support.operator_commands import run_node_command
from support.prelude import *

IS_RECONCILED = "--reconciled" in sys.argv
HAS_CONFLICT = not set(sys.argv[1:]) - {"--control"}


def reproduce_bug() -> str | None:
    cluster = create_cluster(replica_count=3)
    if IS_RECONCILED:
        cluster.disable_receipt_backup()
    nodes = cluster.members[0]
    intact_node, restored_node = nodes[0], nodes[-1]
    start_with_faketime(cluster, intact_node, "+0" if IS_CONTROL else "+1h")
    cluster.expects_lost_ids = IS_RECONCILED
    with cluster:
        payee, due_time = "ledger" if IS_RECONCILED else "member-1", format_time(time.time() + 86400)
        if HAS_CONFLICT:
            response = restored_node.submit_payment("rent", "member-2", 900, process_after=due_time)
            require_value(response.status == 202, f"the abandoned payment is accepted, got {response.body}")
        if IS_RECONCILED:
            submit_saved_payment(restored_node, "withdrawal", "ledger", 5)
            for node in nodes:
                node.replace_disk()
            start_with_faketime(cluster, intact_node, "+0" if IS_CONTROL else "+1h")
            start_member(cluster, 0)
            result = run_node_command(cluster, restored_node, "reconcile", "--payee", "ledger", "--yes")
            require_value(result.returncode == 0, f"reconcile: {result.stderr}")
        time.sleep(1)
        snapshot_directory, backup_directory = cluster.copy_disks(0)[-1], create_backup(cluster, restored_node)
        for node in nodes:
            node.replace_disk()
        start_member(cluster, 0)
        response = intact_node.submit_payment("rent", payee, 700, process_after=due_time)
        require_value(response.status == 202, f"the payment is accepted, got {response.body}")
        time.sleep(3)
        kill_member(cluster, 0)
        if "--volume-snapshot" in sys.argv:
            restored_node.replace_disk(snapshot_directory)
        else:
            restore_node(cluster, restored_node, backup_directory)
        nodes[1].replace_disk()
        if "--lost-node" in sys.argv:
            require_value(cluster.wait_until_ready(cluster.declare_node_lost(nodes[1]), 30), "both nodes are ready")
        else:
            start_member(cluster, 0)
        if wait_until(lambda: get_payment(intact_node, "rent").get("amount_minor") == "700", 5):
            return None
        payment = get_payment(intact_node, "rent")
        actual = {key: payment[key] for key in ("status", "payee", "amount_minor") if key in payment}
        rollback_count = len(list_events(intact_node, "member.rolled_back"))
        has_discarded_log = os.path.exists(os.path.join(intact_node.data_directory, "discarded-log"))
        return f"700 to {payee} got 202 and was on an intact disk, but is {actual}; {rollback_count=}, {has_discarded_log=}"


run_reproduction(reproduce_bug)
