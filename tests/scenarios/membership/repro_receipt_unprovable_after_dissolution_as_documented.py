"""A receipt stays verifiable after the network has dissolved, for a firm that follows docs/membership.md,
"Dissolution": "Keep your nodes running for one closing window".

m3 pays m0, and the others vanish. m0 dissolves the network, runs for one closing window until its balance is in its wallet,
and stops. After the bonds have returned, it starts again and exports the receipt.
With --control, it runs until the bonds have returned.
"""

from support.founded_network import *


def reproduce_bug():
    with Network(closing_window="10s", settlement_interval="2s") as network:
        payee, payer = network[0], network[3]
        node = payee.nodes[0]
        sequence = payer.require_payment("invoice-1", "m0", 700)["sequence"]
        # The ledger signs only the payer's head, which is then a later header.
        payer.require_payment("invoice-2", "m1", 1)
        is_settled = wait_until(lambda: payer.nodes[0].get_payment("invoice-2")[1].get("status") == "settled", 30)
        require_value(is_settled, "the payments settle")
        for index in (1, 2, 3):
            network[index].stop()
        payee.require_owner_command("leave", "--yes")
        is_dissolved = lambda: payee.run_owner_command("dissolve", "--yes").returncode == 0
        require_value(wait_until(is_dissolved, 90, 1), "m0 dissolves the network")
        closing_height = network.get_account(payer)["closing_height"]
        if not IS_CONTROL:
            has_window_ended = lambda: (node.get_status().get("node") or {}).get("ledger_height", 0) >= closing_height
            require_value(wait_until(has_window_ended, 60, 0.01), "m0 sees the last block of the closing window")
            payee.stop()
        require_value(wait_until(lambda: network.get_account(payer)["bond_minor"] == "0", 90, 0.5), "the bonds return")
        payee.start()
        receipt_file, results = network.directory / "receipt.json", []

        def verify_receipt():
            status, receipt = node.call_api("GET", f"/v1/receipts/m3/{sequence}?settled=true", timeout=20)
            if status == 200:
                receipt_file.write_text(json.dumps(receipt))
                results.append(
                    network.run_command("receipt", "verify", receipt_file, "--genesis", network.genesis_file)
                )
                return results[-1].returncode == 0

        if not wait_until(verify_receipt, 25, 2):
            print_log(require_value(results, "m0 exports the receipt")[-1].stderr.strip())
            return "the receipt of a settled payment no longer verifies after the dissolution"


run_reproduction(reproduce_bug)
