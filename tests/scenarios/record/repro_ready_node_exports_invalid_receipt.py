# fixed:
# fixed: --version-8
"""A node must not export, with 200, a receipt that `kupari receipt verify` calls invalid.

A firm is admitted while the member cannot reach the ledger. Its leader learns of the firm from a peer, and logs the new
account. With --version-8 the ledger runs that release, so a follower gets only this list without the ledger's signature.
`--control` admits no firm.
"""

from support.founded_network import *

NEW_BINARY = os.path.abspath(os.environ["KUPARI_BINARY"])


def reproduce_bug():
    network = Network((3, 1, 1, 1), closing_window="600s")
    if "--version-8" in sys.argv:
        network.binary = os.path.abspath(os.environ["KUPARI_MAIN_BINARY"])
    with network:
        firm, receipt_file = network[0], network.directory / "receipt.json"
        sequence = network[1].require_payment("invoice-1", "m0", 500)["sequence"]
        network.binary = NEW_BINARY
        firm.stop()
        for node in firm.nodes:
            set_config_value(node.config_file, "ledger_url", f"http://{network.host}:6999")
        firm.start()
        firm.require_ready()
        if not IS_CONTROL:
            network.admit_firm("acme", [network[1], network[2], network[3]])
            firm.require_payment("invoice-2", "acme", 1)
        for node in firm.nodes:

            def export_receipt(node=node):
                status, body = node.call_api("GET", f"/v1/receipts/m1/{sequence}")
                is_current = IS_CONTROL or "acme" in json.dumps(node.call_api("GET", "/v1/accounts")[1])
                return status == 200 and is_current and body

            wait_until(export_receipt, 30)
            if not (receipt := wait_until(export_receipt, 10)):
                return f"node {node.name} exports no receipt of a payment from before the admission"
            receipt_file.write_text(json.dumps(receipt))
            result = network.run_command("receipt", "verify", receipt_file, "--genesis", network.genesis_file)
            if result.returncode:
                return f"node {node.name} exports an invalid receipt: {result.stderr.strip()}"
        return None


run_reproduction(reproduce_bug)
