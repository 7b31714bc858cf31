"""After a ledger restore has discarded a deposit, a member's rollback changes event ids and breaks the counting procedure.

`--check ids` or `--check counting` selects one check. With `--control`, no block is discarded.
"""

from support.ledger_network import OPENING_DEPOSIT, Network
from support.prelude import *
from support.steps import settle_payments

SIGNS = {"account.deposited": 1, "account.deposit_reverted": -1, "payment.saved": -1}


def sum_amounts(events, event_type):
    return sum(int(event["data"]["amount_minor"]) for event in events if event["type"] == event_type)


def list_statement_ids(events):
    return [event["id"] for event in events or [] if event["type"] == "statement.created"]


def deposit_funds(network, amount, deposit_id):
    require_value(network.deposit_funds(0, amount, deposit_id).returncode == 0, f"{deposit_id} succeeds")
    network.wait_for_blocks(3)


def reproduce_bug():
    with Network(replica_count=1) as network:
        node = network.nodes[0]
        backup_directory = create_backup(network, node)
        require_value(network.credit_wallet(0, 120_000, "credit-1").returncode == 0, "the credit succeeds")
        network.wait_for_blocks(2)
        network.set_ledger_link([1, 2, 3], IS_CONTROL)
        deposit_funds(network, 70_000, "deposit-1")
        network.ledger.replace_disk()
        node.kill()
        network.set_ledger_link([1, 2, 3], True)
        network.require_restore()
        network.ledger.start()
        network.wait_for_blocks(10)
        node.start()
        network.restore_if_stopped([node])
        require_value(network.wait_until_ready(network.nodes, 40), "every node is ready after the ledger's restore")
        network.wait_for_blocks(4)
        deposit_funds(network, 70_000, "deposit-1")
        submit_saved_payment(node, "payment-1", "member-1", 5)
        settle_payments(node)
        require_value(wait_until(lambda: list_statement_ids(node.read_feed()), 10), "the feed has the statement")
        earlier_events = node.read_feed()

        restore_member(network, 0, backup_directory)
        deposit_funds(network, 50_000, "deposit-2")
        require_value(wait_until(lambda: list_statement_ids(node.read_feed()), 10), "the statement returns")
        events = node.read_feed()
        for feed in earlier_events, events:
            print([event["id"] for event in feed])
        # docs/recovery.md: for each type, credit only what exceeds the sum that was credited before.
        counted_balance = OPENING_DEPOSIT + sum(
            sign * max(sum_amounts(earlier_events, event_type), sum_amounts(events, event_type))
            for event_type, sign in SIGNS.items()
        )
        check, errors = get_argument("--check", None), []
        changed_ids = [
            (earlier["id"], event["id"])
            for earlier in earlier_events
            for event in events
            if event["type"] == "statement.created"
            and event["data"] == earlier["data"]
            and event["id"] != earlier["id"]
        ]
        if check != "counting" and changed_ids:
            errors.append(f"equal statements have different event ids: {changed_ids}")
        if check != "ids" and counted_balance != get_saved_balance(node):
            errors.append(f"counting gives {counted_balance}, but saved_minor is {get_saved_balance(node)}")
        return "; ".join(errors)


run_reproduction(reproduce_bug)
