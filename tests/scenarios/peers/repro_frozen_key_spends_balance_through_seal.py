# fixed:
"""From the block of a freeze, nobody accepts the old key, so its thief must not be able to spend the balance any more.

Dishonest member 6 of 7 (f = 2) has stolen the node key of member 0, and has not used it. The owner freezes that key. Only after
`kupari member freeze` has succeeded, the thief signs a batch with the old key that pays the whole balance to member 6. Member 6
submits it as a lock for the seal that the freeze has started. No member has ever seen or endorsed that batch.

--control: the batch has the signature of member 6 instead.
"""

import struct

from stolen_key import *
from support.ledger_transactions import LedgerConnection
from support.seals import wait_for_blocks

SUBMIT_LOCKS_TAG = 8


def reproduce_fault():
    with RawCluster(MEMBER_COUNT, ["--block-interval", "2s", "--settlement-interval", "4s"]) as cluster:
        node, key_file = cluster.members[VICTIM][0], set_owner_key(cluster)
        stolen_key, opening_balance = MemberSigner(cluster, VICTIM), get_balance(cluster, VICTIM)
        submit_saved_payment(node, "first", f"member-{PAYEE}", FIRST_AMOUNT)
        balance = opening_balance - FIRST_AMOUNT
        require_value(wait_until(lambda: get_balance(cluster, VICTIM) == balance, 60), "the first payment settles")
        headers = list_victim_headers(cluster)

        print_log(require_command(cluster, "member", "freeze", "--config", node.config_file, "--owner-key", key_file))
        ledger, height = LedgerConnection(cluster), cluster.get_height()
        status, body = ledger.post_transaction(stolen_key.sign_transaction(height, b"\x0c")[1])
        require_value(status == 403, f"the ledger refuses a transaction of the frozen key, got {status} {body}")
        batch = sign_theft(cluster.signer if IS_CONTROL else stolen_key, headers, balance)
        locks = struct.pack("<BHB", SUBMIT_LOCKS_TAG, VICTIM, 0) + encode_list([batch])
        transaction_id, transaction = cluster.signer.sign_transaction(height, locks)
        status, body = ledger.post_transaction(transaction)
        require_value(status < 300, f"the ledger takes the locks, got {status} {body}")
        print_log(f"the locks, signed after block {height}:", ledger.wait_for_outcome(transaction_id))

        wait_for_blocks(cluster, 12)
        balances = [get_balance(cluster, member) for member in (VICTIM, THIEF)]
        print_log(f"settled balances of the victim and the thief: {balances}, from {[balance, opening_balance]}")
        if balances[0] == balance:
            return None
        return f"a batch that the frozen key signed after the freeze has moved {balance - balances[0]} minor units to the thief"


run_reproduction(reproduce_fault)
