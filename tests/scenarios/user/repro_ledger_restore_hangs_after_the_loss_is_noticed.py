# fixed:
# fixed: --new-keys
"""`kupari ledger restore` never ends if the ledger has noticed the loss, and a firm has joined since its backup.

Both copies are lost, and the service manager starts the ledger on its empty disk. It writes `lost-block` and exits,
as docs/ledger-restore.md describes. With --new-keys, no firm has joined, and two of four founders have new node keys.
--control does not start the ledger before the restore.
"""

import sys
import time

from support.founded_network import IS_CONTROL, Network, Server, print_log, require_value, run_reproduction, wait_until


def change_membership(network):
    if "--new-keys" not in sys.argv:
        network.admit_firm("fjord", list(network.firms.values())[:3]).start()
        require_value(network.wait_for_committee(network.firms), "fjord enters the committee")
        return
    for firm in (network[2], network[3]):
        firm.rotate_keys()
        firm.stop()
        firm.start()
        firm.require_ready()
        require_value(network.wait_for_committee(network.firms), "the handover ends")


def reproduce_bug():
    with Network(settlement_interval="3s") as network:
        change_membership(network)
        for firm in network.firms.values():
            firm.require_payment("before", "m1" if firm.name == "m0" else "m0", 100)
        is_settled = lambda: all(
            it.nodes[0].get_payment("before")[1].get("status") == "settled" for it in network.firms.values()
        )
        require_value(wait_until(is_settled, 30), "the payments settle")
        # The ledger stops making blocks when its mirror is lost, so every node has the last block.
        network.mirror.wipe()
        time.sleep(2)
        network.ledger.wipe()
        network.mirror.start()
        if not IS_CONTROL:
            network.ledger.start()
            require_value(wait_until(lambda: not network.ledger.is_running(), 30), "the ledger exits")
            print_log(network.ledger.read_log_tail(1))

        directory = network.directory / "restore"
        directory.mkdir()
        restore = Server(
            network, "restore", directory, ["ledger", "restore", "--config", network.ledger.directory / "config.toml"]
        )
        restore.start()
        has_ended = wait_until(lambda: not restore.is_running(), 45)
        print_log(restore.read_log_tail(2))
        if not has_ended:
            print_log(network[-1].nodes[0].get_status().get("warnings", [])[-1:])
            return "every member runs, but the restore has not ended after 45 s"
        require_value(restore.process.returncode == 0, "the restore succeeds")
        return None


run_reproduction(reproduce_bug)
