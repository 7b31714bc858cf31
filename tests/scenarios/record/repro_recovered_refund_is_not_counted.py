"""A refund that a restored member gets back from its payee does not count against a second refund that is already queued.

The payee is down during the restore, so the operator reconciles it. The second refund is accepted, and waits on `recovery`.
The payee returns, the member recovers the first refund, and then pays the second. `--control` submits the second refund
only after the payee has returned.
"""

import time

from record_cluster import Cluster, require_value, run_reproduction, wait_until

AMOUNT = 90000


def reproduce_bug(is_control):
    # The payee has the only copy of the first refund.
    options, settings = ["--block-interval", "500ms"], "receipt_backup_count = 0\n"
    with Cluster([10**7] * 6, [3, 2, 2, 2, 2, 2], options, has_proxies=False, settings=settings) as cluster:
        nodes, customer_nodes, backup_directory = (
            cluster.members[0],
            cluster.members[1],
            cluster.root_directory / "backup",
        )
        node, customer = nodes[0], customer_nodes[0]
        original = customer.call_api(
            "POST", "/v1/payments?wait=20s", {"id": "order", "payee": "member-0", "amount_minor": str(AMOUNT)}, 30
        )
        require_value(original.status == 201, "the original is saved")
        key = {"payer": "member-1", "sequence": original.body["sequence"]}
        refund = {"payee": "member-1", "amount_minor": str(AMOUNT), "refund_of": key}
        require_value(
            wait_until(lambda: node.call_api("GET", f"/v1/receipts/member-1/{key['sequence']}").status == 200, 30),
            "it arrives",
        )
        cluster.require_command("backup", "--config", node.config_file, "--output-directory", backup_directory)
        require_value(
            node.call_api("POST", "/v1/payments?wait=20s", refund | {"id": "first"}, 30).status == 201,
            "the first refund is saved",
        )
        time.sleep(1)
        for server in nodes + customer_nodes:
            server.kill()
        for server in nodes:
            cluster.require_command(
                "restore", "--config", server.config_file, "--backup-directory", backup_directory, "--replace"
            )
            server.start()

        def get_member_status():
            return node.get_status().get("member_status") or {}

        require_value(
            wait_until(lambda: (it := get_member_status()).get("accepting") and it["unrecovered"], 60),
            "the payee is unrecovered",
        )
        (token_file := node.directory / "token").write_text(node.token)
        url = f"http://{cluster.host}:{node.port}"
        cluster.require_command("reconcile", "--url", url, "--token-file", token_file, "--payee", "member-1", "--yes")
        if not is_control:
            print("second refund:", node.call_api("POST", "/v1/payments", refund | {"id": "second"}).body)
        for server in customer_nodes:
            server.start()
        require_value(
            wait_until(lambda: node.call_api("GET", "/v1/payments/first").status == 200, 60),
            "the first refund is recovered",
        )
        require_value(wait_until(lambda: all(server.is_ready() for server in customer_nodes), 60), "the payee is ready")
        print("later:", node.call_api("POST", "/v1/payments?wait=15s", refund | {"id": "second"}, 30).body)
        time.sleep(2)
        events = require_value(customer.read_feed(), "the payee's feed is readable")
        refunds = [
            it["data"] for it in events if it["type"] == "payment.received" and it["data"].get("refund_of") == key
        ]
        if (total := sum(int(it["amount_minor"]) for it in refunds)) > AMOUNT:
            return f"a payment of {AMOUNT} has refunds of {total} in the payee's feed: {[it['id'] for it in refunds]}"


run_reproduction(reproduce_bug)
