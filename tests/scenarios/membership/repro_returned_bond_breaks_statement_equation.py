"""Every statement satisfies `opening bond - slashed - returned = bond` (docs/treasury.md).

m4 leaves, and gets its bond back while the others settle. --control only closes its account, which keeps the bond.
Once the ledger refuses m4, an export with `settled=true` must get a permanent error.
"""

from support.founded_network import *


def reproduce_bug():
    with Network((1,) * 5, closing_window="6s", settlement_interval="3s") as network:
        firm, node = network[4], network[4].nodes[0]
        sequence = firm.require_payment("earlier", "m0", 9)["sequence"]
        if IS_CONTROL:
            require_value(firm.run_command("close", "--yes").returncode == 0, "close")
        else:
            firm.require_owner_command("leave", "--yes")
            require_value(wait_until(lambda: network.get_account(firm)["bond_minor"] == "0", 60, 1), "the bond returns")

        def list_statements():
            statements = node.call_api("GET", "/v1/statements")[1].get("data", [])
            return (IS_CONTROL or any(it["bond_minor"] == "0" for it in statements)) and statements

        for statement in require_value(wait_until(list_statements, 60, 0.5), "the last statement"):
            figures = {key: int(value) for key, value in statement.items() if re.search("bond|slashed", key)}
            difference = figures["opening_bond_minor"] - figures["slashed_minor"] - figures["bond_minor"]
            if difference != figures.get("returned_bond_minor", 0):
                return f"statement {statement['number']} has {figures}"
        get_export_status = lambda: node.call_api("GET", f"/v1/receipts/m4/{sequence}?settled=true", timeout=20)[0]
        if not wait_until(lambda: get_export_status() == 404, 20, 1) and get_export_status() == 503:
            return "a former member is told to repeat an export that the ledger refuses for good"


run_reproduction(reproduce_bug)
