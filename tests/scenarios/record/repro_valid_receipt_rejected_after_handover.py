# fixed:
"""A payee that has missed a change of the committee rejects a genuine receipt as invalid, with `retryable` false.

The payee is cut off while another member replaces its node key. It is then paid, and imports the payer's receipt, which
verifies offline with the genesis file. `--control` replaces no key.
"""

import json

from record_cluster import Cluster, require_value, run_reproduction, wait_until


def reproduce_bug(is_control):
    with Cluster([10**6] * 5, [3, 2, 2, 2, 2], ["--block-interval", "500ms"]) as cluster:
        payee_nodes, payer = cluster.members[0], cluster.members[1][0]
        others = [server for server in cluster.nodes + [cluster.ledger] if server not in payee_nodes]
        links = [(node.name, other.name) for node in payee_nodes for other in others]
        cluster.send_command("rules", dict.fromkeys(links + [link[::-1] for link in links], "reset"))
        if not is_control:
            (key_file, _), (_, owner_public_key) = cluster.create_key(), cluster.create_key()
            result = cluster.run_member_command(
                2, "rotate-keys", "--new-key-file", key_file, "--new-owner-key", owner_public_key
            )
            require_value(result.returncode == 0, f"rotate-keys: {result.stderr}")
            cluster.install_key(2, key_file)
            for node in cluster.members[2]:
                node.kill(), node.start()
            require_value(
                wait_until(lambda: all(node.is_ready() for node in cluster.members[2]), 60), "member-2 pays again"
            )
        body = {"id": "invoice-1", "payee": "member-0", "amount_minor": "500"}
        require_value(
            wait_until(
                lambda: payer.call_api("POST", "/v1/payments?wait=5s", body).body.get("status") in ("saved", "settled"),
                60,
            ),
            "the payment is saved",
        )
        sequence = payer.call_api("GET", "/v1/payments/invoice-1").body["sequence"]
        receipt = payer.call_api("GET", f"/v1/receipts/member-1/{sequence}").body
        (receipt_file := cluster.root_directory / "receipt.json").write_text(json.dumps(receipt))
        print(
            "offline:",
            cluster.require_command("receipt", "verify", receipt_file, "--genesis", cluster.genesis_file).splitlines()[
                0
            ],
        )
        response = payee_nodes[0].call_api("POST", "/v1/receipts", receipt, 30)
        print("import:", response.status, response.body)
        require_value(response.status, "the payee answers")
        if response.status >= 400 and not response.body["retryable"]:
            return f"a receipt that verifies offline gets {response.status} {response.body['code']}: {response.body['detail']}"
        altered = payee_nodes[0].call_api("POST", "/v1/receipts", {**receipt, "amount_minor": "501"}, 30)
        if altered.status != 400:
            return f"an altered receipt gets {altered.status}"
        cluster.send_command("rules", {})
        if not wait_until(lambda: payee_nodes[0].call_api("POST", "/v1/receipts", receipt, 30).status == 202, 60):
            return "the payee does not accept the receipt after it has reconnected"


run_reproduction(reproduce_bug)
