"""After a ledger restore, a deposit is in a statement within a challenge window, unattended.

The network has had a checkpoint (`POST /v1/settlements`), but no payment yet. With --control, it has had one payment.
"""

from support.ledger_network import *


def reproduce_fault():
    with Network(settlement_interval="5s") as network:
        node = network.members[0][0]
        if IS_CONTROL:
            submit_saved_payment(node, "payment-1", 1, 100)
        node.call_api("POST", "/v1/settlements")
        require_value(wait_until(lambda: list_statements(node), 20), "statement 1 appears")
        network.ledger.replace_both_copies()
        network.require_restore()
        network.ledger.start()
        require_value(network.credit_wallet(0, 70_000, "credit-1").returncode == 0, "the credit succeeds")
        require_value(network.deposit_funds(0, 70_000, "deposit-1").returncode == 0, "the deposit succeeds")
        if not wait_until(
            lambda: any(statement["deposited_minor"] == "70000" for statement in list_statements(node) or []), 30, 0.5
        ):
            return f"the deposit is in no statement after 30 challenge windows; settlement_stall is {node.get_status().get('settlement_stall')}"


run_reproduction(reproduce_fault)
