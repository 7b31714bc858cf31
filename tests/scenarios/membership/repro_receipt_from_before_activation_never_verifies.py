"""A receipt of format version 8 stays valid after a signer has left, although nobody has its ancestor path.

It has a timestamp instead, without which it is refused like a receipt of version 9.
"""

from support.founded_network import *

OLD_BINARY, NEW_BINARY = (os.path.abspath(os.environ[it]) for it in ("KUPARI_MAIN_BINARY", "KUPARI_BINARY"))


def activate_version_9(network):
    nodes = [node for firm in network.firms.values() for node in firm.nodes]
    network.binary = NEW_BINARY
    for server in [*nodes, network.mirror, network.ledger]:
        server.stop()
        server.start()
    list_versions = lambda: {(node.get_status().get("node") or {}).get("format_version") for node in nodes}
    require_value(wait_until(lambda: list_versions() == {9}, 90), "version 9 is active")


def pay_with_every_signer(network, payment_id, absent_firm):
    """The certificate needs the endorsement of each member but `absent_firm`."""
    absent_firm.stop()
    sequence = network[0].require_payment(payment_id, "m1", 5)["sequence"]
    absent_firm.start()
    absent_firm.require_ready()
    network[0].require_payment(f"after-{payment_id}", "m1", 5)
    return sequence


def reproduce_bug():
    network = Network((1,) * 4, closing_window="10s", settlement_interval="3s")
    network.binary = OLD_BINARY
    with network:
        node, leaver, receipt_file = network[1].nodes[0], network[3], network.directory / "receipt.json"

        def export_receipt(sequence):
            responses = []
            path = f"/v1/receipts/m0/{sequence}?settled=true"
            is_exported = wait_until(lambda: responses.append(node.call_api("GET", path)) or responses[-1][0] == 200, 30)
            require_value(is_exported, f"the export of {sequence}: {responses[-1]}")
            return responses[-1][1]

        def verify_receipt(receipt):
            receipt_file.write_text(json.dumps(receipt))
            return network.run_command("receipt", "verify", receipt_file, "--genesis", network.genesis_file)

        old_sequence = pay_with_every_signer(network, "old", network[2])
        activate_version_9(network)
        # A handover follows a new key.
        network[2].rotate_keys()
        network[2].stop()
        network[2].start()
        require_value(wait_until(lambda: network.get_member_status()["epoch"] >= 2, 60, 0.2), "the handover ends")
        for firm in network.firms.values():
            firm.require_ready()
        new_sequence = pay_with_every_signer(network, "new", network[2])
        leaver.require_owner_command("leave", "--yes")
        require_value(wait_until(lambda: network.get_account(leaver)["bond_minor"] == "0", 90, 0.5), "the bond returns")

        def is_refused_without_path(sequence):
            proof_keys = ("settlement", "timestamp_proof")
            receipt = {key: value for key, value in export_receipt(sequence).items() if key not in proof_keys}
            return "no ancestor path" in verify_receipt(receipt).stderr

        for sequence in (old_sequence, new_sequence):
            if not wait_until(lambda sequence=sequence: is_refused_without_path(sequence), 30, 0.5):
                return f"the receipt of payment {sequence} has an unbonded signer, and verifies without a proof"
            if (result := verify_receipt(export_receipt(sequence))).returncode:
                return f"the receipt of payment {sequence} does not verify: {result.stderr.strip()}"


run_reproduction(reproduce_bug)
