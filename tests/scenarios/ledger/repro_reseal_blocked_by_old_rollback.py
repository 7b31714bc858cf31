"""With a quorum, a restored ledger seals a closed chain again in a few blocks, and releases its later inflow.

Member 3 closes. Member 1 later loses its disks and recovers fully, and then member 3 stops its nodes. After a ledger
restore, member 0 pays member 3. With --control, member 1 restarts with intact disks.
"""

from support.ledger_network import *


def reproduce_fault():
    with Network(settlement_interval="5s") as network:
        network.run_member_command(network.members[3][0], "close", "--yes")
        require_value(wait_until(lambda: network.get_account(3)["status"] == "closed", 20, 0.3), "member 3 is closed")
        for node in network.members[1]:
            node.kill() if IS_CONTROL else node.replace_disk()
        for node in network.members[1]:
            node.start()
        require_value(network.wait_until_ready(network.members[1], 40), "member 1 is ready")
        require_value(
            wait_until(
                lambda: (
                    (network.members[1][0].get_status().get("member_status") or {}).get("abstained_payer_count") == 0
                ),
                30,
            ),
            "member 1 reports no abstention",
        )
        network.wait_for_blocks(4)
        for node in network.members[3]:
            node.kill()
        network.ledger.replace_both_copies()
        network.require_restore()
        network.ledger.start()
        submit_saved_payment(network.members[0][0], "payment-1", 3, 500)
        if not wait_until(lambda: int(network.get_account(3)["wallet_minor"]) == OPENING_DEPOSIT + 500, 30, 0.5):
            accounts, statuses = network.get_accounts(), [nodes[0].get_status() for nodes in network.members[:3]]
            print(
                [
                    (
                        status.get("ready"),
                        status["member_status"]["abstained_payer_count"],
                        status.get("settlement_stall"),
                    )
                    for status in statuses
                ]
            )
            return f"the inflow is not released at block {accounts['height']}: {accounts['data'][3]}"


run_reproduction(reproduce_fault)
