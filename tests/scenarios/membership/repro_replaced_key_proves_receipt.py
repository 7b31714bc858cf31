# fixed:
# open: --absent-payee
"""A replaced node key can sign anything once its last epoch has expired, so its certificate alone proves no payment.

m3 endorses a payment to m0, and replaces its key. After the closing window, the receipt must verify with the node's
proofs, and not without them. With --absent-payee, m3 is the payer and leaves instead, and m0 is down until the bond returns.
"""

from support.founded_network import *

IS_PAYEE_ABSENT = "--absent-payee" in sys.argv


def reproduce_bug():
    with Network((1,) * 5, closing_window="10s", settlement_interval="2s") as network:
        payee, signer, receipt_file = network[0], network[3], network.directory / "receipt.json"
        payer = signer if IS_PAYEE_ABSENT else network[1]
        # The certificate then needs the endorsement of m3.
        network[2].stop()
        sequence = payer.require_payment("invoice-1", "m0", 700)["sequence"]
        network[2].start()
        payer.require_payment("invoice-2", "m0", 5)
        network[2].require_ready()

        def verify_receipt(omitted_keys=()):
            status, receipt = payee.nodes[0].call_api("GET", f"/v1/receipts/{payer.name}/{sequence}", timeout=20)
            if status != 200:
                return "no export"
            receipt_file.write_text(json.dumps({key: receipt[key] for key in receipt.keys() - omitted_keys}))
            result = network.run_command("receipt", "verify", receipt_file, "--genesis", network.genesis_file)
            return result.stderr if result.returncode else "valid"

        require_value(wait_until(lambda: verify_receipt() == "valid", 30), "the first export verifies")
        if IS_PAYEE_ABSENT:
            is_settled = wait_until(lambda: payer.nodes[0].get_payment("invoice-2")[1].get("status") == "settled", 30)
            require_value(is_settled, "the payments settle")
            payee.stop()
            payer.require_owner_command("leave", "--yes")
            require_value(
                wait_until(lambda: network.get_account(payer)["bond_minor"] == "0", 90, 0.5), "the bond returns"
            )
            payer.stop()
            payee.start()
        else:
            signer.rotate_keys()
            signer.stop()
            signer.start()
        if not wait_until(lambda: "not proven" in verify_receipt({"settlement", "timestamp_proof"}), 40, 0.5):
            require_value(not IS_PAYEE_ABSENT, "the payee learns of the departure")
            return "a certificate with an expired key proves a payment by itself"
        if not wait_until(lambda: verify_receipt() == "valid", 5 if IS_PAYEE_ABSENT else 30, 0.5):
            return f"a genuine receipt does not verify: {verify_receipt()}"
        return None


run_reproduction(reproduce_bug)
