# fixed:
# fixed: --stopped
"""A former member's node gets the statement of its bond's return (docs/membership.md, "Leaving").

m4 leaves. The ledger restarts right after the block that returns the bond, while m4's node keeps running.
With --stopped, the ledger keeps running, and m4 stops its node after the handover as the manual allows, and starts it later.
It has then missed a payment, and the ledger has a settlement after its last block.
With --control, nothing restarts.
"""

from support.founded_network import *


def reproduce_bug():
    with Network((1, 1, 1, 1, 1), block_ms=250, closing_window="6s", settlement_interval="1s") as network:
        firm, node = network[4], network[4].nodes[0]
        firm.require_owner_command("leave", "--yes")
        require_value(network.wait_for_committee(["m0", "m1", "m2", "m3"]), "m4 is out of the committee")
        if "--stopped" in sys.argv:
            firm.stop()
            network[0].require_payment("meanwhile", "m4", 9, allow_closed_payee=True)
        require_value(wait_until(lambda: network.get_account(firm)["bond_minor"] == "0", 60, 0.02), "the bond returns")
        if "--stopped" in sys.argv:
            last_height = network.get_accounts()["height"] + 30
            require_value(wait_until(lambda: network.get_accounts()["height"] > last_height, 90, 0.5), "30 blocks")
            network[0].require_payment("later", "m1", 5)
            is_settled = lambda: network.get_account(network[1])["settled_minor"] == str(DEPOSIT + 5)
            require_value(wait_until(is_settled, 60, 0.5), "a later payment settles")
            firm.start()
        elif not IS_CONTROL:
            network.ledger.stop()
            network.ledger.start()
        list_statements = lambda: node.call_api("GET", "/v1/statements")[1].get("data", [])
        if not wait_until(lambda: any(it["bond_minor"] == "0" for it in list_statements()), 30):
            return f"no statement shows the bond's return: {list_statements()}; {node.call_api('GET', '/v1/balance')}"


run_reproduction(reproduce_bug)
