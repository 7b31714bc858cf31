# fixed:
"""Statements with the same number are of the same settlement, also after a restore that discards one.

Only member 0 reaches the ledger while its payment settles. The ledger loses both copies, and is restored while member 0 is down.
The restored ledger makes another first settlement. Member 0 returns, and a further payment settles.
With --control, all members reach the ledger until the end, so no block is discarded.
"""

from support.ledger_network import *


def settle_payment(network, payment_id, payer_index, payee_index, statement_count):
    """Pays 100, and requests a settlement. Returns once the payer has `statement_count` statements."""
    payer = network.members[payer_index][0]
    submit_saved_payment(payer, payment_id, payee_index, 100)

    def has_statement():
        payer.call_api("POST", "/v1/settlements")
        return len(list_statements(payer) or []) >= statement_count

    require_value(wait_until(has_statement, 60, 1), f"{payment_id} settles")


def reproduce_fault():
    with Network(replica_count=1) as network:
        late_node, peer = network.members[0][0], network.members[1][0]
        network.wait_for_blocks(2)
        if not IS_CONTROL:
            network.set_ledger_link([1, 2, 3], False)
        settle_payment(network, "before-restore", 0, 1, 1)
        network.ledger.replace_both_copies()
        late_node.kill()
        network.set_ledger_link([1, 2, 3], True)
        network.require_restore()
        network.ledger.start()
        settle_payment(network, "after-restore", 1, 2, 2 if IS_CONTROL else 1)
        late_node.start()
        require_value(network.wait_until_ready(network.nodes, 60), "every node is ready after the restore")
        statement_count = 3 if IS_CONTROL else 2
        settle_payment(network, "after-return", 1, 2, statement_count)
        require_value(
            wait_until(lambda: len(list_statements(late_node) or []) >= statement_count, 60),
            f"member 0 has {statement_count} statements",
        )
        for statement, peer_statement in zip(list_statements(late_node), list_statements(peer)):
            if statement["block_digest"] != peer_statement["block_digest"]:
                return f"member 0 lists {statement}, but member 1 lists {peer_statement}"


run_reproduction(reproduce_fault)
