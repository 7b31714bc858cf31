"""Receipts stay valid after their payer has left (docs/treasury.md, "Receipts"), also if the network is dissolved.

m3 pays m0, and the payment settles. Every member leaves, and m0 dissolves the network. m3 stops its node. After the bonds have
returned, m0 exports the receipt and verifies it. With --control, only m3 leaves.
"""

from support.founded_network import *


def reproduce_bug():
    with Network(closing_window="8s", settlement_interval="2s") as network:
        payee, payer = network[0], network[3]
        # The certificate then needs the endorsement of m3.
        network[2].stop()
        sequence = payer.require_payment("invoice-1", "m0", 700)["sequence"]
        is_settled = wait_until(lambda: payer.nodes[0].get_payment("invoice-1")[1].get("status") == "settled", 30)
        require_value(is_settled, "the payment settles")
        if IS_CONTROL:
            network[2].start()
            payer.require_owner_command("leave", "--yes")
            require_value(network.wait_for_committee(["m0", "m1", "m2"]), "m3 is out of the committee")
            payer.stop()
        else:
            # Too few members remain for a quorum, as in docs/membership.md, "Dissolution".
            network[1].stop()
            payer.stop()
            payee.require_owner_command("leave", "--yes")
            is_dissolved = lambda: payee.run_owner_command("dissolve", "--yes").returncode == 0
            require_value(wait_until(is_dissolved, 60, 1), "m0 dissolves the network")
        require_value(wait_until(lambda: network.get_account(payer)["bond_minor"] == "0", 60, 0.5), "the bond returns")
        time.sleep(2)
        receipt_file, results = network.directory / "receipt.json", []

        def verify_receipt():
            status, receipt = payee.nodes[0].call_api("GET", f"/v1/receipts/m3/{sequence}", timeout=20)
            require_value(status == 200, f"m0 exports the receipt, got {receipt}")
            print_log("fields:", sorted(receipt))
            receipt_file.write_text(json.dumps(receipt))
            results.append(network.run_command("receipt", "verify", receipt_file, "--genesis", network.genesis_file))
            return results[-1].returncode == 0

        if not wait_until(verify_receipt, 10, 2):
            print_log(results[-1].stderr.strip())
            return "the receipt of a settled payment no longer verifies after the dissolution"
        receipt = json.loads(receipt_file.read_text())
        receipt_file.write_text(json.dumps({**receipt, "timestamp_proof": "AAAA"}))
        if network.run_command("receipt", "verify", receipt_file, "--genesis", network.genesis_file).returncode == 0:
            return "a receipt with an invalid timestamp_proof verifies"


run_reproduction(reproduce_bug)
