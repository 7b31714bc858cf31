"""After the upgrade from 0.1.0, the feed does not add up to the balance if a rollback had lost a withdrawal's id.

Needs KUPARI_OLD_BINARY. The range is reconciled before the upgrade, as the changelog requires.
With --control, the disk is lost after the upgrade.
"""

from operator_support import *


def reproduce_bug():
    options = ["--replicas", "1", "--block-interval", "500ms", "--deposit", str(DEPOSIT)]
    with Cluster(os.environ["KUPARI_OLD_BINARY"], options=options) as cluster:
        node = cluster.nodes[0]

        def upgrade_network():
            upgrade_servers(cluster, [cluster.ledger] + cluster.nodes)
            require_value(cluster.wait_until_ready(cluster.nodes, 30), "the upgraded nodes are ready")

        submit_saved_payment(node, "withdrawal", "ledger", 500)
        submit_saved_payment(node, "later", "member-1", 7)
        if IS_CONTROL:
            upgrade_network()
        node.replace_disk()
        start_member(cluster, 0)
        require_value(wait_until(lambda: node.get_payment_status("later") in PAID_STATUSES, 20), "the id returns")
        time.sleep(2)
        result = run_node_command(cluster, node, "reconcile", "--payee", "ledger", "--yes")
        require_value(result.returncode == 0, f"reconcile: {result.stderr}")
        if not IS_CONTROL:
            upgrade_network()
        time.sleep(4)
        events = list_events(node, "payment.saved") + list_events(node, "payment.unrecovered_range")
        feed_balance = DEPOSIT - sum(int(event["amount_minor"]) for event in events)
        balance = node.call_api("GET", "/v1/balance").body
        expected = int(balance["saved_minor"]) - int(balance["unreported_minor"])
        if feed_balance != expected:
            return f"the feed adds up to {feed_balance}, but saved_minor - unreported_minor is {expected}"


run_reproduction(reproduce_bug)
