"""After the upgrade from 0.1.0, the feed does not add up to the balance if a rollback had lost a withdrawal's id.

Needs KUPARI_OLD_BINARY. The range is reconciled before the upgrade, as the changelog requires. The member also deposits under
0.1.0, and restarts after the upgrade. With --via BINARY, it runs that intermediate release first.
With --control, the disk is lost after the upgrade.
"""

from support.operator_commands import *

SIGNS = {"account.deposited": 1, "payment.saved": -1, "payment.unrecovered_range": -1}


def find_difference(node):
    """Returns a description unless the feed of `node` adds up to its balance."""
    events = require_value(wait_until(node.read_feed, 20), "the feed is readable")
    amounts = [
        (event["data"].get("omitted_type", event["type"]), event["data"].get("amount_minor")) for event in events
    ]
    feed_balance = DEPOSIT + sum(SIGNS[kind] * int(amount) for kind, amount in amounts if kind in SIGNS)
    balance = node.call_api("GET", "/v1/balance").body
    expected = int(balance["saved_minor"]) - int(balance["unreported_minor"])
    if feed_balance != expected:
        return f"the feed adds up to {feed_balance}, but saved_minor - unreported_minor is {expected}"


def reproduce_bug():
    options = ["--replicas", "1", "--block-interval", "500ms", "--deposit", str(DEPOSIT)]
    current_binary = os.environ["KUPARI_BINARY"]
    with Cluster(os.environ["KUPARI_OLD_BINARY"], options=options) as cluster:
        node = cluster.nodes[0]

        def upgrade_network(binary):
            os.environ["KUPARI_BINARY"] = binary
            upgrade_servers(cluster, [cluster.ledger] + cluster.nodes)
            require_value(cluster.wait_until_ready(cluster.nodes, 30), "the upgraded nodes are ready")
            end_height = get_ledger_state(cluster)["height"] + 6
            require_value(
                wait_until(lambda: node.call_api("GET", "/v1/balance").body.get("ledger_height", 0) >= end_height, 60),
                "the member follows the ledger",
            )

        require_value(cluster.submit_deposit(0, 30, "deposit"), "the deposit succeeds")
        submit_saved_payment(node, "withdrawal", "ledger", 500)
        submit_saved_payment(node, "later", "member-1", 7)
        if IS_CONTROL:
            upgrade_network(current_binary)
        node.replace_disk()
        start_member(cluster, 0)
        require_value(wait_until(lambda: node.get_payment_status("later") in PAID_STATUSES, 20), "the id returns")
        time.sleep(2)
        result = run_node_command(cluster, node, "reconcile", "--payee", "ledger", "--yes")
        require_value(result.returncode == 0, f"reconcile: {result.stderr}")
        if "--via" in sys.argv:
            upgrade_network(get_argument("--via", None))
        for _ in range(2):
            upgrade_network(current_binary)
            if difference := find_difference(node):
                return difference
        print_log([(event["id"], event["data"]) for event in node.read_feed() if event["type"] == "feed.corrected"])


run_reproduction(reproduce_bug)
