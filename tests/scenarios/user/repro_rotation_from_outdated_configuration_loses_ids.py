"""`member rotate-keys` accepts a configuration with an earlier node key, and then makes the receipt backup unreadable.

m0 replaces its key, and pays an offline payee. It replaces its key again from an administrator's copy of the node's
files, which still has the first key. m0 then loses its disk, and never gets the payment's id back.
--control runs the second replacement with the node's own configuration.
"""

import shutil
import time

from support.founded_network import IS_CONTROL, Network, print_log, require_value, run_reproduction, wait_until


def reproduce_bug():
    with Network(node_counts=(1,) * 7, block_ms=300) as network:
        payer, payee, node = network[0], network[4], network[0].nodes[0]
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
        config_file = node.config_file if IS_CONTROL else admin_directory / "node.toml"
        result = network.run_command(
            "member",
            "rotate-keys",
            "--new-key-file",
            key_file,
            "--config",
            config_file,
            "--owner-key",
            payer.owner_key_file,
        )
        print_log("rotate-keys:", result.returncode, (result.stdout + result.stderr).strip())
        if result.returncode != 0:
            require_value(not IS_CONTROL, "the replacement succeeds")
            return None
        shutil.copy(key_file, node.directory / "member.key")
        node.stop()
        node.start()
        payer.require_payment("later", "m1", 1)

        node.wipe()
        node.start()
        require_value(wait_until(lambda: node.get_payment("later")[0] == 200, 40), "the payer has recovered")
        time.sleep(3)
        payee.start()

        def find_outcome():
            unrecovered = [it["data"] for it in node.read_feed() or [] if it["type"] == "payment.unrecovered_range"]
            return unrecovered or node.get_payment("invoice")[0] == 200

        outcome = require_value(wait_until(find_outcome, 90, 0.5), "the payer has heard from its payee")
        return None if outcome is True else f"the id of the saved payment is lost: {outcome[0]}"


run_reproduction(reproduce_bug)
