# fixed:
"""From the block of a freeze, nobody accepts the old key, so its thief must not be able to spend the balance any more.

Dishonest member 6 of 7 (f = 2) has stolen the node key of member 0, and has not used it. The owner freezes that key. Only after
`kupari member freeze` has succeeded, the thief signs a batch with the old key that pays the whole balance to member 6. Member 6
submits it as a lock for the seal that the freeze has started. No member has ever seen or endorsed that batch.

--control: the batch has the signature of member 6 instead.
"""

import json
import os
import re
import struct

from peer_messages import *
from support.ledger_transactions import LedgerConnection
from support.seals import wait_for_blocks

MEMBER_COUNT, VICTIM, PAYEE, THIEF, FIRST_AMOUNT, SUBMIT_LOCKS_TAG = 7, 0, 1, 6, 100, 8
ROW_DOMAIN, TOTALS_LEAF_DOMAIN, ANCESTOR_NODE_DOMAIN, ANCESTOR_ROOT_DOMAIN = 70, 75, 77, 78
HEADER_PREFIX, POSITION_FORMAT, BODY_OFFSET = b"\xfe\xff" + struct.pack("<I", VICTIM), "<QQIBQQ", 167
BODY_BYTES_BY_TAG = {1: 17, 2: 1, 5: 69}


def list_victim_headers(cluster):
    """Returns the victim's headers in order, from the bundles that every member gets."""
    headers = {}
    for _, message in list(cluster.received):
        for match in re.finditer(re.escape(HEADER_PREFIX), message) if message[0] == BUNDLE_TAG else ():
            rest = message[match.start() :]
            headers[struct.unpack_from("<Q", rest, 6)[0]] = rest[: BODY_OFFSET + BODY_BYTES_BY_TAG[rest[BODY_OFFSET]]]
    require_value(sorted(headers) == list(range(1, len(headers) + 1)), f"the thief has every header: {sorted(headers)}")
    return [headers[index] for index in sorted(headers)]


def compute_ancestors_root(headers):
    peaks = []
    for count, header in enumerate(headers, 1):
        peaks.append(hash_header(header))
        while count % 2 == 0:
            peaks[-2:], count = [compute_digest(ANCESTOR_NODE_DOMAIN, b"".join(peaks[-2:]))], count // 2
    return compute_digest(ANCESTOR_ROOT_DOMAIN, struct.pack("<Q", len(headers)) + encode_list(peaks))


def sign_theft(signer, headers, amount):
    """Returns the encoded batch above `headers` that pays `amount` to the thief."""
    index, first_sequence, count, _, session, height = struct.unpack_from(POSITION_FORMAT, headers[-1], 6)
    totals = encode_list([struct.pack("<IQ", PAYEE, FIRST_AMOUNT), struct.pack("<IQ", THIEF, amount)])
    rows_root = compute_merkle_root([compute_digest(ROW_DOMAIN, struct.pack("<IIQIQ", THIEF, 1, amount, 0, amount))])
    header = HEADER_PREFIX + struct.pack(POSITION_FORMAT, index + 1, first_sequence + count, 1, 1, session, height)
    header += hash_header(headers[-1]) + struct.pack("<Q", len(headers)) + compute_ancestors_root(headers)
    header += compute_digest(TOTALS_LEAF_DOMAIN, totals) + struct.pack("<I", 2)
    header += (FIRST_AMOUNT + amount).to_bytes(16, "little") + struct.pack("<BI", 5, 1) + rows_root + os.urandom(32)
    message = compute_digest(HEADER_SIGNATURE_DOMAIN, signer.network_id + hash_header(header))
    return header + signer.sign_message(message) + bytes([0xFF, 1, THIEF, 1]) + encode_varint(amount)


def require_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    require_value(result.returncode == 0, f"kupari {arguments[:2]}: {result.stderr}")
    return result.stdout.strip()


def get_balance(cluster, member):
    return int(cluster.get_account(member)["settled_minor"])


def reproduce_fault():
    with RawCluster(MEMBER_COUNT, ["--block-interval", "2s", "--settlement-interval", "4s"]) as cluster:
        node, key_file = cluster.members[VICTIM][0], os.path.join(cluster.root_directory, "owner.key")
        stolen_key, opening_balance = MemberSigner(cluster, VICTIM), get_balance(cluster, VICTIM)
        owner_key = json.loads(require_command(cluster, "keys", "generate", "--key-file", key_file, "--json"))["public_key"]
        require_command(cluster, "member", "set-owner-key", owner_key, "--config", node.config_file)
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
