# open:
"""A ready node exports, with 200, a receipt that `kupari receipt verify` calls invalid.

A firm is admitted while the member cannot reach the ledger. Its leader learns of the firm from a peer, and logs the new
account. A follower then has a list of members without the ledger's signature, and puts it into every receipt.
`--control` admits no firm.
"""

import json
import time

from record_cluster import Cluster, require_value, run_reproduction


def reproduce_bug(is_control):
    with Cluster([10**6] * 4, [3, 2, 2, 2, 2], ["--block-interval", "2s"]) as cluster:
        nodes, body = cluster.members[0], {"id": "invoice-1", "payee": "member-0", "amount_minor": "500"}
        payment = cluster.members[1][0].call_api("POST", "/v1/payments?wait=20s", body, 30)
        require_value(payment.status == 201, "the payment is saved")
        cluster.send_command("rules", {(node.name, "ledger"): "reset" for node in nodes})
        if not is_control:
            cluster.admit_joiner(4)
        failures, export_count, receipt_file = [], 0, cluster.root_directory / "receipt.json"
        for second in range(10):
            time.sleep(1)
            for node in nodes:
                if (
                    response := node.call_api("GET", f"/v1/receipts/member-1/{payment.body['sequence']}")
                ).status == 200:
                    receipt_file.write_text(json.dumps(response.body))
                    result = cluster.run_command("receipt", "verify", receipt_file, "--genesis", cluster.genesis_file)
                    export_count += 1
                    if result.returncode:
                        print(
                            f"after {second + 1} s, node {node.name} (ready: {node.is_ready()}):", result.stderr.strip()
                        )
                        failures.append(result.stderr.strip().partition(" is invalid: ")[2])
        require_value(export_count, "a node exports the receipt")
        if failures:
            return f"{len(failures)} of {export_count} exported receipts of a saved payment are invalid: {failures[0]}"


run_reproduction(reproduce_bug)
