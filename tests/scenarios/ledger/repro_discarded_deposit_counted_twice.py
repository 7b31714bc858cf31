"""The balance equals the feed's sum, also after a ledger restore that discards a deposit's block.

Only member 0 fetches that block, and it is down during the restore. The operator follows docs/ledger.md, and the deposit
is repeated with its id. No settlement is involved. With --control, all members fetch the block.
"""

from support.ledger_network import *


def reproduce_fault():
    with Network(challenge_window="1h") as network:
        nodes = network.members[0]
        require_value(network.credit_wallet(0, 70_000, "credit-1").returncode == 0, "the credit succeeds")
        network.wait_for_blocks(2)
        network.set_ledger_link([1, 2, 3], IS_CONTROL)
        require_value(network.deposit_funds(0, 70_000, "deposit-1").returncode == 0, "the deposit succeeds")
        require_value(wait_until(nodes[0].read_feed, 10), "member 0 has the deposit's event")
        network.ledger.replace_disk()
        for node in nodes:
            node.kill()
        network.set_ledger_link([1, 2, 3], True)
        network.require_restore()
        network.ledger.start()
        network.wait_for_blocks(10)
        for node in nodes:
            node.start()
        network.restore_if_stopped(nodes)
        require_value(network.wait_until_ready(network.nodes, 40), "every node is ready after the restore")
        network.wait_for_blocks(8)
        require_value(network.deposit_funds(0, 70_000, "deposit-1").returncode == 0, "the repeated deposit succeeds")
        network.wait_for_blocks(4)
        events = [event for event in nodes[0].read_feed() if event["type"].startswith("account.")]
        for event in events:
            print(event["id"], event["type"], event["data"])
        # Any other type of account event counts as a reversal.
        feed_sum = OPENING_DEPOSIT + sum(
            int(event["data"]["amount_minor"]) * (1 if event["type"] == "account.deposited" else -1) for event in events
        )
        balance = nodes[0].call_api("GET", "/v1/balance").body
        if feed_sum != int(balance["saved_minor"]) - int(balance["unreported_minor"]):
            return f"the feed sums to {feed_sum}, but saved_minor is {balance['saved_minor']} and unreported_minor {balance['unreported_minor']}"


run_reproduction(reproduce_fault)
