"""A member follows a restored ledger, although the only node that fetched a discarded block has lost its disk.

Only the leader of member 0 fetches the last blocks, and replicates them to its siblings. That node and the ledger lose their
disks. The operator restores the ledger and starts the node with an empty directory. With --control, the node keeps its disk.
"""

from support.restore import *


def reproduce_bug():
    with Network() as network:
        leader, nodes = network.find_leader(0), network.members[0]
        network.wait_for_blocks(2)
        for node in network.nodes:
            node.ledger_proxy.set_connected(node is leader)
        network.wait_for_blocks(1)
        time.sleep(0.2)
        submit_saved_payment(leader, "before", 1, 100)
        network.ledger.replace_disk()
        leader.kill() if IS_CONTROL else leader.replace_disk()
        network.set_ledger_link(range(4), True)
        network.require_restore()
        network.ledger.start()
        network.wait_for_blocks(6)
        leader.start()
        # docs/ledger.md has the second restore for a node that holds a discarded block.
        wait_until(lambda: has_exited(network.ledger), 5)
        network.ledger.kill()
        network.require_restore()
        network.ledger.start()
        for node in nodes:
            require_value(network.wait_until_ready(nodes, 40), "the nodes of member 0 are ready")
            node.kill()
            node.start()
        require_value(network.wait_until_ready(network.nodes, 40), "every node is ready")

        require_value(network.credit_wallet(1, 70_000, "credit-1").returncode == 0, "the credit succeeds")
        require_value(network.deposit_funds(1, 70_000, "deposit-1").returncode == 0, "the deposit succeeds")
        submit_saved_payment(network.members[1][0], "after", 0, OPENING_DEPOSIT + 70_000)
        if wait_until(lambda: "after" in list_received_ids(nodes[0]), 30, 0.5):
            return None
        for node in nodes:
            print(
                node.name,
                "/readyz:",
                node.call_api("GET", "/readyz").status,
                "stall:",
                node.get_status().get("settlement_stall"),
            )
        network.ledger.kill()
        network.require_restore()
        network.ledger.start()
        if wait_until(lambda: "after" in list_received_ids(nodes[0]), 10, 0.5):
            return "member 0 followed the ledger only after a third restore"
        heights = [node.get_node_status().get("ledger_height") for node in nodes]
        return (
            f"after three restores and a restart, the nodes of member 0 are at blocks {heights} of {network.get_accounts()['height']}, "
            f"and lack a saved payment: saved_minor is {get_saved_balance(nodes[0])}"
        )


run_reproduction(reproduce_bug)
