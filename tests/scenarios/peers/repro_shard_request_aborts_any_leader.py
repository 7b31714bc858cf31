"""No message of one member may abort another member's node.

Dishonest member 3 of 4 announces a bundle, sends a copy of it, and asks for its shards. The bundle has one unsigned batch of
format 2 with one payment, whose offset is 65,535. It repeats those three messages once per second for 20 s.
Each honest process that exits is started again, as a supervisor would.

--control: the offset is 0.
"""

import os

from peer_messages import *
from support.coalition import IS_CONTROL, print_log, run_reproduction
from support.prelude import submit_saved_payment

MEMBER_COUNT, DISHONEST, ROUND_COUNT = 4, 3, 20
INDEXED_PAYMENTS_BODY = b"\x04" + bytes(64)


def create_messages():
    # The index is above the payer's head, so the recipient waits for the parent and does not validate the batch.
    header = encode_format_2_header(
        DISHONEST, 100, 1, os.urandom(32), bytes(32), INDEXED_PAYMENTS_BODY, sequence_count=1
    )
    # The widths of the offset, the payee and the amount, the count, and the row.
    payments = struct.pack("<BBBH", 16, 8, 8, 1) + struct.pack("<HBB", 0 if IS_CONTROL else 65_535, 0, 1)
    bundle = encode_list([header + bytes(64) + payments])
    notice, _ = encode_notice_and_shard(compute_merkle_root([hash_header(header)]), bundle, bytes(100))
    request = bytes([FETCH_SHARDS_TAG]) + compute_digest(BUNDLE_DOMAIN, bundle) + struct.pack("<Q", 1)
    return notice, bytes([RELAYED_BUNDLE_TAG]) + bundle, request


def reproduce_fault():
    with RawCluster(MEMBER_COUNT, ["--block-interval", "1s"]) as cluster:
        submit_saved_payment(cluster.members[0][0], "before", "member-1", 1)
        exits = []
        for _ in range(ROUND_COUNT):
            cluster.send_messages(cluster.honest_members, *create_messages())
            exits += restart_exited_nodes(cluster.nodes, 1)
        print_log("exits by node:", {name: exits.count(name) for name in sorted(set(exits))})
        if not exits:
            submit_saved_payment(cluster.members[0][0], "after", "member-1", 1)
            return None
        for text in ("panicked", "out of range"):
            print_log(*[line[:200] for _, line in cluster.list_log_lines(text)[:1]])
        return f"{ROUND_COUNT} rounds of three messages made {len(set(exits))} honest nodes abort, {len(exits)} times in all"


run_reproduction(reproduce_fault)
