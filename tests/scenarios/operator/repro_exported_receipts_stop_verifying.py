# fixed:
"""Receipts that 8f61887e has exported must stay valid. --control verifies them with 8f61887e."""

import os
import subprocess

from common import *


def reproduce_bug():
    main_binary = os.environ["KUPARI_MAIN_BINARY"]
    verifier_binary = main_binary if IS_CONTROL else os.environ["KUPARI_BINARY"]
    with create_cluster(main_binary) as cluster:
        node, problems = cluster.members[0][0], []
        receipt_file = os.path.join(cluster.root_directory, "receipt.json")
        genesis_file = os.path.join(cluster.root_directory, "net", "genesis.json")

        def verify_receipt(payment_id, query):
            submit_saved_payments(node, [payment_id], "member-1")
            settle_payments(node)
            sequence = get_body(node, f"/v1/payments/{payment_id}")["sequence"]
            response = node.call_api("GET", f"/v1/receipts/member-0/{sequence}{query}")
            require_value(response.status == 200, f"the receipt of {payment_id} is exported")
            with open(receipt_file, "wb") as output:
                output.write(response.raw)
            command = [verifier_binary, "receipt", "verify", receipt_file, "--genesis", genesis_file]
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            if result.returncode != 0:
                problems.append(f"{payment_id}: {result.stderr.strip().replace(receipt_file, 'receipt.json')}")

        verify_receipt("with-settlement-proof", "?settled=true")
        replace_node_key(cluster, 2)
        verify_receipt("after-a-new-key", "")
        return "; ".join(problems) or None


run_reproduction(reproduce_bug)
