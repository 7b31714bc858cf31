# fixed:
# fixed: --single --late
"""A firm that has left can still read its own payments and statements after its nodes restart.

m4, a pair, pays, leaves and gets its bond back. Both of its nodes then restart, and a client reads the payment and the feed.
With --single or --trio, m4 has one or three nodes. With --failover, only one node at a time restarts.
With --control, the restart happens before the bond returns.
"""

from support.founded_network import *

NODE_COUNT = 1 if "--single" in sys.argv else 3 if "--trio" in sys.argv else 2


def reproduce_bug():
    closing_window = "300s" if IS_CONTROL else "6s"
    with Network(
        (1, 1, 1, 1, NODE_COUNT), block_ms=250, closing_window=closing_window, settlement_interval="1s"
    ) as network:
        firm = network[4]
        firm.require_payment("invoice", "m0", 300)
        firm.require_owner_command("leave", "--yes")
        require_value(network.wait_for_committee(["m0", "m1", "m2", "m3"]), "m4 is out of the committee")
        if not IS_CONTROL:
            require_value(
                wait_until(lambda: network.get_account(firm)["bond_minor"] == "0", 60, 0.5), "the bond returns"
            )
        time.sleep(25 if "--late" in sys.argv else 3)

        def read_records():
            paths = ["/v1/payments/invoice", "/v1/events", "/v1/statements", "/v1/balance"]
            return [node.call_api("GET", path, timeout=2)[0] for node in firm.nodes for path in paths]

        require_value(wait_until(lambda: set(read_records()) == {200}, 20), f"m4 reads its records: {read_records()}")
        for nodes in [[it] for it in firm.nodes] if "--failover" in sys.argv else [firm.nodes]:
            for node in nodes:
                node.stop()
            for node in nodes:
                node.start()
            if not wait_until(lambda: set(read_records()) == {200}, 40):
                reasons = [node.get_status().get("waiting_on") for node in firm.nodes]
                return f"after a restart, the former member's reads get {read_records()}; its nodes wait on {reasons}"


run_reproduction(reproduce_bug)
