# fixed:
# fixed: --lost-key
# fixed: --departed
"""A firm that has only its owner key and a data directory settles alone, with no node running.

Its node key is frozen, or with --lost-key deleted. With --departed, it has also left. `kupari settle --config` must name the
command that gives it a new key without a quorum, and succeed with that key.
"""

from support.founded_network import *

AMOUNT = 700


def reproduce_bug():
    with Network() as network:
        payee, payer = network[0], network[1]
        payee.separate_owner_key()
        payer.require_payment("invoice", payee.name, AMOUNT)
        require_value(wait_until(lambda: "invoice" in payee.list_received_ids(), 30), "the payee has the payment")
        for firm in network.firms.values():
            firm.stop()
        node_key_file = payee.nodes[0].directory / "member.key"
        if "--lost-key" in sys.argv:
            node_key_file.unlink()
        else:
            payee.require_owner_command("freeze")
        if "--departed" in sys.argv:
            payee.require_owner_command("leave", "--yes")

        result = payee.run_command("settle")
        if result.returncode == 0 or "kupari member rotate-keys" not in result.stderr:
            return f"settle without a current node key does not name rotate-keys: {result.stdout}{result.stderr}"
        new_key_file = payee.directory / "new.key"
        network.generate_key(new_key_file)
        options = ["--old-key-lost"] if "--lost-key" in sys.argv else []
        payee.require_owner_command("rotate-keys", "--new-key-file", new_key_file, *options)
        shutil.copy(new_key_file, node_key_file)
        if (result := payee.run_command("settle")).returncode != 0:
            return f"settle fails with the new key: {result.stderr.strip()}"
        if not wait_until(lambda: network.get_account(payer)["settled_minor"] == str(DEPOSIT - AMOUNT), 30, 0.5):
            return f"the payment has not settled: {network.get_account(payer)}"
        return None


run_reproduction(reproduce_bug)
