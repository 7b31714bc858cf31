# fixed:
"""While the ledger runs the release of format version 8, `rotate-keys` still takes a replaced key for the latest one.

m0 replaces its key, and pays an offline payee. It replaces the key again with this release's command, from an
administrator's copy of the node's files that has the first key. After a disk loss, the payment's id is lost.
--control upgrades the ledger first, so the command refuses the outdated key.
"""

import shutil
import time

from support.founded_network import IS_CONTROL, print_log, require_value, run_reproduction, wait_until
from support.upgrade_network import NEW_BINARY, UpgradeNetwork


def reproduce_bug():
    with UpgradeNetwork(node_counts=(1,) * 7) as network:
        payer, payee, node = network[0], network[4], network[0].nodes[0]
        payer.require_owner_command("set-owner-key", network.generate_key(payer.directory / "owner.key"))
        payer.owner_key_file = payer.directory / "owner.key"
        network.install_binary(
            network.list_nodes() + ([network.mirror, network.ledger] if IS_CONTROL else []), NEW_BINARY
        )
        network.binary = NEW_BINARY
        admin_directory = network.directory / "admin"
        shutil.copytree(node.directory, admin_directory, ignore=shutil.ignore_patterns("data", "server.log"))
        payer.rotate_keys()
        node.stop()
        node.start()
        payer.require_ready()
        payee.stop()
        require_value(
            wait_until(lambda: (node.get_status().get("member_status") or {}).get("absent_members"), 30),
            "the payee is absent",
        )
        payer.require_payment("invoice", payee.name, 700)
        time.sleep(3)

        key_file = network.directory / "third.key"
        network.generate_key(key_file)
        options = ["--config", admin_directory / "node.toml", "--owner-key", payer.owner_key_file]
        result = network.run_command("member", "rotate-keys", "--new-key-file", key_file, *options)
        print_log("rotate-keys:", result.returncode, (result.stdout + result.stderr).strip())
        if result.returncode != 0:
            return None
        shutil.copy(key_file, node.directory / "member.key")
        node.stop()
        node.start()
        payer.require_payment("later", "m1", 1, timeout=60)

        node.wipe()
        node.start()
        require_value(wait_until(lambda: node.get_payment("later")[0] == 200, 60), "the payer has recovered")
        time.sleep(3)
        payee.start()

        def find_outcome():
            unrecovered = [it["data"] for it in node.read_feed() or [] if it["type"] == "payment.unrecovered_range"]
            return unrecovered or node.get_payment("invoice")[0] == 200

        outcome = require_value(wait_until(find_outcome, 90, 0.5), "the payer has heard from its payee")
        return None if outcome is True else f"the id of the saved payment is lost: {outcome[0]}"


run_reproduction(reproduce_bug)
