"""No member may make an honest member ban another honest one.

Dishonest member 3 of 4 sends members 1 and 2 a bundle as one shard. Its unsigned batches have rows of 18 bytes, so its estimated
size is within `MAX_BUNDLE_BYTES`, and its encoding is not. The victim, member 0, gets only a notice and a useless shard, and so
fetches the bundle from the others. Member 3 does that four times, and disconnects.

--control: each row has a `payment_count` of 1, and so 14 bytes.
"""

import os

from peer_messages import *
from support.coalition import IS_CONTROL, run_reproduction
from support.prelude import submit_saved_payment

MEMBER_COUNT, DISHONEST, VICTIM, ROUND_COUNT, TIMEOUT_SECONDS = 4, 3, 0, 4, 30
BATCH_COUNT, ROW_COUNT, PAYEE_STRIDE, FIRST_LIGHT_ID, MAX_U32 = 63, 4_096, 2**19 + 1, 2**16, 2**32 - 1
ROW_DOMAIN, TOTALS_LEAF_DOMAIN, TOTALS_BRANCH_DOMAIN, ANCESTOR_ROOT_DOMAIN = 70, 75, 76, 78
PAYMENT_COUNT, AMOUNT = 1 if IS_CONTROL else MAX_U32, 2**64 - 1
PAYEES = [(index + 1) * PAYEE_STRIDE - 1 for index in range(ROW_COUNT)]


def compute_totals_root(payees, depth=0):
    if not payees:
        return bytes(32)
    if len(payees) <= 64:
        return compute_digest(TOTALS_LEAF_DOMAIN, encode_list([struct.pack("<IQ", payee, AMOUNT) for payee in payees]))
    children = [[payee for payee in payees if payee >> 2 * depth & 3 == digit] for digit in range(4)]
    return compute_digest(TOTALS_BRANCH_DOMAIN, b"".join(compute_totals_root(child, depth + 1) for child in children))


def create_bundle():
    """Returns the root, the encoding and the compact encoding of a bundle whose payers have no account."""
    row = encode_varint(PAYEE_STRIDE - 1) + encode_varint(PAYMENT_COUNT) + encode_varint(AMOUNT)
    rows, details_root = b"\xff" + encode_varint(ROW_COUNT) + row * ROW_COUNT, os.urandom(32)
    leaves = [
        compute_digest(
            ROW_DOMAIN, struct.pack("<IIQIQ", payee, PAYMENT_COUNT, AMOUNT, min(index * PAYMENT_COUNT, MAX_U32), AMOUNT)
        )
        for index, payee in enumerate(PAYEES)
    ]
    suffix = struct.pack("<QQIBQ", 1, 1, min(ROW_COUNT * PAYMENT_COUNT, MAX_U32), 0, 0) + bytes(32 + 8)
    suffix += (
        compute_digest(ANCESTOR_ROOT_DOMAIN, bytes(12)) + compute_totals_root(PAYEES) + struct.pack("<I", ROW_COUNT)
    )
    suffix += (
        (ROW_COUNT * AMOUNT).to_bytes(16, "little")
        + struct.pack("<BI", 5, ROW_COUNT)
        + compute_merkle_root(leaves)
        + details_root
    )
    payers = range(FIRST_LIGHT_ID, FIRST_LIGHT_ID + BATCH_COUNT)
    headers = [b"\xfe\xff" + struct.pack("<I", payer) + suffix for payer in payers]
    compact = [
        b"\x01\xff\xff\xfd\xff" + struct.pack("<I", payer) + bytes(64 + 2) + details_root + rows for payer in payers
    ]
    root = compute_merkle_root([hash_header(header) for header in headers])
    return root, encode_list([header + bytes(64) + rows for header in headers]), encode_list(compact)


def reproduce_fault():
    with RawCluster(MEMBER_COUNT, ["--block-interval", "1s", "--replicas", "1"]) as cluster:
        victim = cluster.members[VICTIM][0]
        submit_saved_payment(victim, "before", "member-1", 1)
        for _ in range(ROUND_COUNT):
            root, bundle, payload = create_bundle()
            cluster.send_messages([1, 2], *encode_notice_and_shard(root, bundle, payload))
            time.sleep(2)
            cluster.send_messages([VICTIM], *encode_notice_and_shard(root, bundle, b"\xff"))
            time.sleep(2)
        return describe_honest_bans(cluster, victim, TIMEOUT_SECONDS)


run_reproduction(reproduce_fault)
