"""Receipts of an earlier release verify after the upgrade, and so do those of a batch that was in flight during it.

Needs KUPARI_OLD_BINARY. Each batch pays two members, whose leaves differ between the two layouts of the remittance tree.
"""

import json
from functools import partial

from support.prelude import *

PAYEES = (1, 3)


def submit_batch(payer, name):
    """Submits one payment to each of PAYEES in one request."""
    rows = [{"id": f"{name}-{payee}", "payee": f"member-{payee}", "amount_minor": "5"} for payee in PAYEES]
    response = payer.call_api("POST", "/v1/payments/bulk", {"payments": rows})
    require_value(response.status == 200, f"the bulk request is accepted: {response.body}")


def get_receipt(node, sequence):
    response = node.call_api("GET", f"/v1/receipts/member-0/{sequence}")
    return response.body if response.status == 200 else None


def export_receipts(cluster, name):
    """Returns the payer's and the payee's receipt of each payment of `submit_batch`, once they exist."""
    payer, receipts = cluster.nodes[0], []
    for payee in PAYEES:
        payment_id = f"{name}-{payee}"
        if not wait_until(lambda id=payment_id, node=cluster.nodes[payee]: id in list_received_ids(node), 40, 0.2):
            return None
        sequence = payer.call_api("GET", f"/v1/payments/{payment_id}").body["sequence"]
        for node in (payer, cluster.nodes[payee]):
            receipts.append(
                require_value(wait_until(partial(get_receipt, node, sequence), 20), "a receipt is exported")
            )
    return receipts


def is_valid(cluster, receipt):
    path, genesis = (os.path.join(cluster.root_directory, name) for name in ("receipt.json", "net/genesis.json"))
    with open(path, "w") as receipt_file:
        json.dump(receipt, receipt_file)
    return receipt.get("id") and cluster.run_command("receipt", "verify", path, "--genesis", genesis).returncode == 0


def reproduce_bug():
    options = ["--replicas", "1", "--block-interval", "500ms"]
    with Cluster(binary=os.environ["KUPARI_OLD_BINARY"], options=options) as cluster:
        payer, servers = cluster.nodes[0], [cluster.ledger] + cluster.nodes
        submit_batch(payer, "before")
        receipts = require_value(export_receipts(cluster, "before"), "the earlier release pays")
        for node in cluster.nodes[2:]:
            node.kill()
        submit_batch(payer, "during")
        require_value(
            wait_until(lambda: payer.call_api("GET", "/v1/payments/during-1").body.get("status") == "pending", 20),
            "the batch is in flight",
        )
        for server in [cluster.ledger] + cluster.nodes[:2]:
            server.kill()
        for server in servers:
            cluster.binary = server.binary = os.environ["KUPARI_BINARY"]
            server.start()
        require_value(cluster.wait_until_ready(cluster.nodes, 60), "the upgraded nodes are ready")
        submit_batch(payer, "after")
        for name in ("before", "during", "after"):
            exported = export_receipts(cluster, name)
            if exported is None:
                return f"the payments from {name} the upgrade do not arrive with their ids"
            receipts += exported
        invalid_ids = [receipt.get("id") for receipt in receipts if not is_valid(cluster, receipt)]
        if invalid_ids:
            return f"the receipts of {invalid_ids} are invalid after the upgrade"


run_reproduction(reproduce_bug)
