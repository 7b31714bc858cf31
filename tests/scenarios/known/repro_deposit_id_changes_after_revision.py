"""After a ledger restore has discarded one of a member's statements, its rollback changes the event id of every later deposit.

A client that skips known ids, as docs/recovery.md says for "one deposit", credits it twice. With `--control`, no block is discarded.
"""

from support.ledger_network import Network
from support.prelude import *
from support.steps import settle_payments


def read_deposits(node):
    def list_deposits():
        events = [event for event in node.read_feed() or [] if event["type"] == "account.deposited"]
        return {event["id"]: int(event["data"]["amount_minor"]) for event in events}

    return require_value(wait_until(list_deposits, 30, 0.5), "the feed has the deposit")


def reproduce_bug():
    with Network(replica_count=1) as network:
        node = network.nodes[0]
        backup_directory = create_backup(network, node)
        require_value(network.credit_wallet(0, 70_000, "credit").returncode == 0, "the credit succeeds")
        network.wait_for_blocks(2)
        submit_saved_payment(node, "payment", "member-1", 5)
        network.set_ledger_link([1, 2, 3], IS_CONTROL)
        if not IS_CONTROL:
            network.partition_members([0], [1, 2, 3])
        settle_payments(node)
        network.ledger.replace_disk()
        node.kill()
        network.partition_members()
        network.set_ledger_link([1, 2, 3], True)
        network.require_restore()
        network.ledger.start()
        network.wait_for_blocks(10)
        node.start()
        network.restore_if_stopped([node])
        require_value(network.wait_until_ready(network.nodes, 40), "every node is ready after the ledger's restore")
        network.wait_for_blocks(4)
        require_value(network.deposit_funds(0, 70_000, "deposit").returncode == 0, "the deposit succeeds")
        known_amounts = read_deposits(node)
        print_log([event["id"] for event in node.read_feed()])
        restore_member(network, 0, backup_directory)
        amounts = {**read_deposits(node), **known_amounts}
        if sum(amounts.values()) != 70_000:
            return f"one deposit of 70000 has the event ids {amounts}"


run_reproduction(reproduce_bug)
