"""A former member's nodes "still serve its records" (docs/membership.md), and fetch them again after a disk loss.

A pair leaves, and gets its bond back. After the last block that it can read, its payer replaces
its node key. The pair then loses both disks.
"""

from support.founded_network import *


def reproduce_bug():
    with Network((1, 1, 1, 1, 2), block_ms=250, closing_window="10s") as network:
        payer, firm, node = network[1], network[4], network[4].nodes[0]
        payer.require_payment("incoming", firm.name, 700)
        firm.require_payment("outgoing", "m0", 5)
        firm.require_owner_command("leave", "--yes")
        require_value(wait_until(lambda: network.get_account(firm)["bond_minor"] == "0", 60, 1), "the bond returns")
        last_height = network.get_accounts()["height"] + 24
        require_value(wait_until(lambda: network.get_accounts()["height"] > last_height, 60, 1), "its access ends")
        payer.rotate_keys()
        payer.stop()
        payer.start()
        payer.require_ready()
        firm.wipe()
        firm.start()
        expected = {"incoming": True, "outgoing": 200, "unknown": 404}

        def read_records():
            statuses = {payment_id: node.get_payment(payment_id)[0] for payment_id in ("outgoing", "unknown")}
            return {"incoming": "incoming" in firm.list_received_ids(), **statuses}

        if not wait_until(lambda: read_records() == expected, 90, 1):
            return f"the former pair's records are {read_records()}, but {expected} are expected"


run_reproduction(reproduce_bug)
