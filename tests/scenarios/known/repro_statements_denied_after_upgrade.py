"""After the upgrade, a ready member that cannot reach the ledger says that its past statements do not exist.

Needs KUPARI_OLD_BINARY. `--control` leaves the ledger reachable.
"""

from support.operator_commands import *


def reproduce_bug():
    binary = require_value(os.environ.get("KUPARI_OLD_BINARY"), "KUPARI_OLD_BINARY is set")
    with Cluster(binary, options=["--block-interval", "500ms", "--replicas", "1"]) as cluster:
        node = cluster.members[0][0]
        submit_saved_payment(node, "invoice", "member-1", 500)
        require_value(
            wait_for_settlement([node], lambda: node.get_payment_status("invoice") == "settled"), "the payment settles"
        )
        require_value(node.call_api("GET", "/v1/statements/1").status == 200, "statement 1 exists before the upgrade")
        proxy = create_ledger_proxy(cluster, [node])
        proxy.mode = "forward" if IS_CONTROL else "close"
        upgrade_servers(cluster, [cluster.ledger] + cluster.nodes)
        require_value(cluster.wait_until_ready([node], 60), "member 0 is ready")
        time.sleep(3)
        responses = {
            path: node.call_api("GET", path, timeout=20)
            for path in ("/v1/statements/1", "/v1/statements", "/v1/daily-statements")
        }
        denials = [
            f"{path} is {response.status} {response.body.get('code', 'and empty')}"
            for path, response in responses.items()
            if response.status == 404 or response.body.get("data") == []
        ]
        return "; ".join(denials)


run_reproduction(reproduce_bug)
