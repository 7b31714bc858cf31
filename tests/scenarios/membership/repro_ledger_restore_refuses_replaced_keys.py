"""`kupari ledger restore` rebuilds the ledger from running nodes, with or without a backup (docs/ledger-restore.md).

Each of the four founders has replaced its node key once. Both copies of the ledger are then lost.
With --control, one founder keeps its first key.
"""

from support.founded_network import *


def reproduce_bug():
    with Network(closing_window="300s") as network:
        for firm in list(network.firms.values())[: 3 if IS_CONTROL else 4]:
            firm.rotate_keys()
            firm.stop()
            firm.start()
            firm.require_ready()
            require_value(network.wait_for_committee(network.firms, firm), "the handover ends")
        network[0].require_payment("earlier", "m1", 5)
        time.sleep(2)
        network.ledger.wipe()
        network.mirror.wipe()
        network.mirror.start()
        directory = network.ledger.directory
        restore = Server(network, "restore", directory, ["ledger", "restore", "--config", directory / "config.toml"])
        restore.start()
        if not wait_until(lambda: not restore.is_running(), 45):
            print_log("restore:", restore.read_log_tail(1))
            print_log("m0:", network[0].nodes[0].get_status().get("settlement_stall"))
            return "all four members run, but the restore has heard none of them after 45 s"
        require_value(restore.process.returncode == 0, f"the restore succeeds: {restore.read_log_tail()}")
        network.ledger.start()
        print_log("the restored ledger is at block", network.get_accounts()["height"])


run_reproduction(reproduce_bug)
