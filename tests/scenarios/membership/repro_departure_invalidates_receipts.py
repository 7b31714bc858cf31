# fixed:
"""Receipts stay valid after a change of the committee, and verify offline (docs/treasury.md, "Receipts").

m3 pays m0, and the payment settles. m3 leaves, and stops its nodes once it is out of the committee, as the manual allows.
After its bond has returned, m0 exports the receipt with --settled and verifies it. With --control, m3 keeps its nodes running.
"""

from support.founded_network import *


def reproduce_bug():
    with Network(closing_window="8s", settlement_interval="2s") as network:
        payee, payer = network[0], network[3]
        # The certificate then needs the endorsement of m3.
        network[2].stop()
        sequence = payer.require_payment("invoice-1", "m0", 700)["sequence"]
        network[2].start()
        payer.require_payment("invoice-2", "m0", 5)
        is_settled = wait_until(lambda: payer.nodes[0].get_payment("invoice-2")[1].get("status") == "settled", 30)
        require_value(is_settled, "the payments settle")
        payer.require_owner_command("leave", "--yes")
        require_value(network.wait_for_committee(["m0", "m1", "m2"]), "m3 is out of the committee")
        if not IS_CONTROL:
            payer.stop()
        require_value(wait_until(lambda: network.get_account(payer)["bond_minor"] == "0", 40, 0.5), "the bond returns")
        time.sleep(2)
        receipt_file, results = network.directory / "receipt.json", []

        def verify_receipt():
            status, receipt = payee.nodes[0].call_api("GET", f"/v1/receipts/m3/{sequence}?settled=true", timeout=20)
            require_value(status == 200, f"m0 exports the receipt, got {receipt}")
            receipt_file.write_text(json.dumps(receipt))
            results.append(network.run_command("receipt", "verify", receipt_file, "--genesis", network.genesis_file))
            return results[-1].returncode == 0

        if not wait_until(verify_receipt, 10, 2):
            print_log(results[-1].stderr.strip())
            return (
                "the receipt of a settled payment no longer verifies, because its payer has left and stopped its nodes"
            )


run_reproduction(reproduce_bug)
