# fixed:
# fixed: --without-closing
"""A payment whose receipt verifies, and which the payee's node has accepted, must settle.

Dishonest member 3 of 4 pipelines two batches. The first pays member 0. The payee gets a receipt that proves the first
batch by the certificate of the second, which is the documented form for a pipelined batch. The payer closes and forks,
so the ledger reserves the amount. The payee imports the receipt. All honest nodes run, and no link is blocked.

--without-closing: the payer neither closes nor forks, and only stays silent.
--control: the receipt has the first batch's own certificate.
"""

import base64
import sys

from support.seals import *

PAYER, PAYEE, DEPOSIT, AMOUNT, TIMEOUT_SECONDS = 3, 0, 100_000, 90_000, 60
IS_CLOSING = "--without-closing" not in sys.argv
# The Borsh sizes of a format 3 header with rows, of an epoch 0 certificate of 4 members, and of a path in a one-leaf bundle.
HEADER_BYTES, CERTIFICATE_BYTES, PATH_BYTES = 236, 85, 8
DESCENDANTS_MARKER = b"\xff\xff"


def certify_by_child(receipt, child_receipt):
    """Returns `receipt` with the header and the certificate of `child_receipt` in place of its own certificate."""
    proof, child_proof = (base64.b64decode(document["proof"]) for document in (receipt, child_receipt))
    certificate_end = HEADER_BYTES + CERTIFICATE_BYTES
    parts = [
        proof[:HEADER_BYTES],
        child_proof[HEADER_BYTES:certificate_end],
        DESCENDANTS_MARKER + (1).to_bytes(4, "little") + child_proof[:HEADER_BYTES],
        child_proof[certificate_end : certificate_end + PATH_BYTES],
        proof[certificate_end + PATH_BYTES :],
    ]
    return {**receipt, "proof": base64.b64encode(b"".join(parts)).decode()}


def reproduce_fault():
    options = ["--block-interval", "1s", "--deposit", str(DEPOSIT), "--settlement-interval", "5s", "--replicas", "1"]
    with ByzantineCluster(4, 1, options) as cluster:
        payee = cluster.members[PAYEE][0]
        head = cluster.open_chain(PAYER)
        cluster.send_command("set_endorsing", value=False)
        # The payee locks a conflicting skip, so that the honest members cannot certify the payment themselves.
        cluster.certify_batch(PAYER, head, [], [PAYEE])
        payment = cluster.certify_batch(PAYER, head, [[PAYEE, AMOUNT]], [1, 2])
        child = cluster.certify_batch(PAYER, payment, [[PAYEE, 1]], [1, 2])
        receipt = cluster.send_command("export_receipt", batch=payment, payee=PAYEE)
        if not IS_CONTROL:
            receipt = certify_by_child(receipt, cluster.send_command("export_receipt", batch=child, payee=PAYEE))
        verify_receipt(cluster, receipt)
        print_log("kupari receipt verify accepts the receipt of", receipt["amount_minor"])
        if IS_CLOSING:
            cluster.send_command("close_account", sender=PAYER)
            rival = cluster.send_command("sign_batch", payer=PAYER, batch=head, payments=[[1, 1]])
            cluster.send_command("submit_locks", sender=PAYER, locks=[rival])
            require_value(
                wait_until(lambda: cluster.send_command("get_account", member=PAYER)["reporter_count"] is None, 30),
                "the seal ends",
            )
            reserved_amount = int(cluster.get_account(PAYER)["reserved_minor"])
            require_value(reserved_amount >= AMOUNT, "the ledger has reserved the amount")
        require_value(import_receipt(payee, receipt).status == 202, "the import is accepted")

        def get_settled_amount():
            return int(cluster.get_account(PAYEE)["settled_minor"])

        if wait_until(lambda: get_settled_amount() >= DEPOSIT + AMOUNT, TIMEOUT_SECONDS, 0.5):
            return None
        require_value(all(node.is_ready() for node in cluster.nodes), "all honest nodes are ready")
        for node in cluster.nodes:
            result = cluster.run_command("settle", "--config", node.config_file, "--timeout", "10s")
            print_log(f"kupari settle --config of member {node.member}:", result.returncode, result.stdout.strip())
        print_log("the payee's warnings:", payee.get_status().get("warnings"), "balance:", get_balance(payee))
        print_log("the payer's account:", cluster.get_account(PAYER))
        if wait_until(lambda: get_settled_amount() >= DEPOSIT + AMOUNT, 5, 0.5):
            return None
        return (
            f"{TIMEOUT_SECONDS} blocks after the import got 202, the payee's settled balance is "
            f"{get_settled_amount()} instead of at least {DEPOSIT + AMOUNT}"
        )


run_reproduction(reproduce_fault)
