"""A client that follows the balance from a cursor, as docs/api.md describes, subtracts a withdrawal twice after an upgrade.

Needs KUPARI_OLD_BINARY. A rollback under 0.1.0 loses a withdrawal's id. The client then reads the balance, which already
excludes the withdrawal, and its cursor. The upgrade appends a `payment.unrecovered_range` after that cursor.
With --via BINARY, the client reads the balance under that intermediate release. With --control, no disk is lost.
"""

from support.operator_commands import *


def get_reported_balance(node):
    balance = node.call_api("GET", "/v1/balance").body
    print_log(balance)
    cursor = require_value(balance.get("cursor"), "the balance has a cursor")
    return int(balance["saved_minor"]) - int(balance.get("unreported_minor", 0)), cursor


def reproduce_bug():
    options = ["--replicas", "1", "--block-interval", "500ms", "--deposit", str(DEPOSIT)]
    current_binary = os.environ["KUPARI_BINARY"]
    with Cluster(os.environ["KUPARI_OLD_BINARY"], options=options) as cluster:
        node = cluster.nodes[0]

        def upgrade_network(binary):
            os.environ["KUPARI_BINARY"] = binary
            upgrade_servers(cluster, [cluster.ledger] + cluster.nodes)
            require_value(cluster.wait_until_ready(cluster.nodes, 30), "the upgraded nodes are ready")
            time.sleep(3)

        submit_saved_payment(node, "withdrawal", "ledger", 500)
        submit_saved_payment(node, "later", "member-1", 7)
        if not IS_CONTROL:
            node.replace_disk()
            start_member(cluster, 0)
            require_value(wait_until(lambda: node.get_payment_status("later") in PAID_STATUSES, 20), "the id returns")
            time.sleep(2)
            result = run_node_command(cluster, node, "reconcile", "--payee", "ledger", "--yes")
            require_value(result.returncode == 0, f"reconcile: {result.stderr}")
        if "--via" in sys.argv:
            upgrade_network(get_argument("--via", None))
        feed_balance, cursor = get_reported_balance(node)
        upgrade_network(current_binary)
        events = node.call_api("GET", f"/v1/events?after={cursor}").body["data"]
        print_log([event["type"] for event in events])
        debits = [event for event in events if event["type"] in ("payment.saved", "payment.unrecovered_range")]
        feed_balance -= sum(int(event["data"]["amount_minor"]) for event in debits)
        expected, _ = get_reported_balance(node)
        if feed_balance != expected:
            return f"the client computes {feed_balance}, but saved_minor - unreported_minor is {expected}"


run_reproduction(reproduce_bug)
