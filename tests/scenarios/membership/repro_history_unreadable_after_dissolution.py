# fixed:
# fixed: --pair
"""Statements and receipts stay available, and only a pair needs other members to serve reads after a restart (docs/limits.md).

The other firms are gone for good, and the last one, which has three nodes, dissolves the network as the manual says.
After its money and its bond have returned, its nodes restart with intact disks. With --control, they do not restart.
With --pair it has two nodes, and the ledger is gone too.
"""

from support.founded_network import *

PATHS = (
    "/v1/events",
    "/v1/statements",
    "/v1/statements/1",
    "/v1/payments",
    "/v1/payments/invoice-1",
    "/v1/receipts/m0/1",
)


def reproduce_bug():
    with Network((2 if "--pair" in sys.argv else 3, 1, 1, 1), closing_window="6s", settlement_interval="1s") as network:
        firm = network[0]
        firm.require_payment("invoice-1", "m1", 5)

        def list_failed_paths():
            return [path for path in PATHS if firm.nodes[0].call_api("GET", path)[0] != 200]

        require_value(wait_until(lambda: not list_failed_paths(), 20), "every read works")
        for index in (1, 2, 3):
            network[index].kill()
        firm.require_owner_command("leave", "--yes")
        is_dissolved = wait_until(lambda: firm.run_owner_command("dissolve", "--yes").returncode == 0, 60, 1)
        require_value(is_dissolved, "the network is dissolved")
        require_value(wait_until(lambda: network.get_account(firm)["bond_minor"] == "0", 60, 0.5), "the bond returns")
        if not IS_CONTROL:
            firm.stop()
            if "--pair" in sys.argv:
                network.ledger.stop()
            firm.start()
        if not wait_until(lambda: not list_failed_paths(), 30, 1):
            require_value(all(node.get_status() for node in firm.nodes), "the nodes run")
            print_log(firm.nodes[0].call_api("GET", "/v1/statements/1"))
            return f"{len(list_failed_paths())} of {len(PATHS)} reads of the firm's own records wait for a quorum that can never return"


run_reproduction(reproduce_bug)
