# fixed:
# fixed: --wiped-with-key
# fixed: --wiped-later
# fixed: --wiped-with-key --version-8
"""After `rotate-keys --old-key-lost`, a member must not pay an id whose cancellation it can no longer read.

m0 cancels an id, loses its disk, and recovers the cancellation. Later it loses only its node key. It must hold the id,
and pay other ids once an operator has reconciled. With --wiped-with-key it loses its disk together with the key
instead, and with --wiped-later after the replacement. --control replaces the key without --old-key-lost.
With --version-8, the ledger and the other members run the release of that format version.
"""

import shutil
import sys

from support.founded_network import IS_CONTROL, Network, require_value, run_reproduction, wait_until
from support.upgrade_network import NEW_BINARY, UpgradeNetwork

IS_WIPED_WITH_KEY, IS_WIPED_LATER = "--wiped-with-key" in sys.argv, "--wiped-later" in sys.argv
IS_VERSION_8 = "--version-8" in sys.argv


def reproduce_bug():
    with UpgradeNetwork() if IS_VERSION_8 else Network() as network:
        firm, node = network[0], network[0].nodes[0]
        if IS_VERSION_8:
            firm.require_owner_command("set-owner-key", network.generate_key(firm.directory / "owner.key"))
            firm.owner_key_file = firm.directory / "owner.key"
            network.install_binary([node], NEW_BINARY)
            network.binary = NEW_BINARY
        else:
            firm.separate_owner_key()
        firm.require_payment("first", "m1", 1)
        require_value(wait_until(lambda: node.cancel_payment("invoice")[0] == 404, 20), "the id is cancelled")
        if not IS_WIPED_LATER:
            node.wipe()
        if not IS_WIPED_LATER and not IS_WIPED_WITH_KEY:
            node.start()
            firm.require_payment("second", "m1", 1, timeout=90)

        node.stop()
        key_file = network.directory / "new.key"
        network.generate_key(key_file)
        if not IS_CONTROL:
            (node.directory / "member.key").unlink()
        firm.require_owner_command(
            "rotate-keys", "--new-key-file", key_file, *([] if IS_CONTROL else ["--old-key-lost"])
        )
        shutil.copy(key_file, node.directory / "member.key")
        node.start()
        if IS_WIPED_LATER:
            if not firm.pay("second", "m1", 1, timeout=90):
                return "the member holds its payments although its history has every cancellation"
            require_value(wait_until(lambda: node.cancel_payment("other")[0] == 404, 20), "another id is cancelled")
            node.wipe()
            node.start()

        def has_gap():
            return (node.get_status().get("member_status") or {}).get("failed_ids_lost")

        require_value(wait_until(lambda: has_gap() or firm.pay("third", "m1", 1, timeout=1), 90), "m0 has recovered")
        require_value(
            wait_until(lambda: node.submit_payment("invoice", "m1", 700, wait=2)[0] in (200, 201, 202), 60),
            "the submission gets an answer",
        )
        if has_gap():
            reconcile_path = "/v1/unrecovered/m0/reconcile"
            require_value(wait_until(lambda: node.call_api("POST", reconcile_path)[0] == 202, 20), "m0 reconciles")
        firm.require_payment("fourth", "m1", 1, timeout=60)
        if node.submit_payment("invoice", "m1", 700, wait=2)[0] == 201:
            return "the cancelled id was paid"
        if not wait_until(lambda: node.cancel_payment("last")[0] == 404, 30):
            return "the member cannot replace the unreadable copies, so its cancellation gets no answer"
        return None


run_reproduction(reproduce_bug)
