"""No message of one member may abort another member's node.

Dishonest member 3 of 4 announces a bundle, and sends it as one shard. Its one unsigned batch has format 3, but a payment list of
format 2, whose 200 rows alternate between two payees. It repeats those two messages once per second for 20 s.
Each honest process that exits is started again, as a supervisor would.

--control: the rows are sorted by payee.
"""

import os

from peer_messages import *
from support.coalition import IS_CONTROL, print_log, run_reproduction
from support.prelude import submit_saved_payment

MEMBER_COUNT, DISHONEST, ROUND_COUNT, ROW_COUNT = 4, 3, 20, 200
COMPACT_FORMAT_3_MARKER, COMPACT_ROWS_TAG = b"\xff\xff", b"\x00"


def create_messages():
    payees = [index % 2 for index in range(ROW_COUNT)]
    payees = sorted(payees) if IS_CONTROL else payees
    # The widths of the offset, the payee and the amount, the count, and the rows.
    payments = struct.pack("<BBBH", 8, 8, 8, ROW_COUNT) + b"".join(
        bytes([offset, payee, 1]) for offset, payee in enumerate(payees)
    )
    compact = COMPACT_FORMAT_3_MARKER + struct.pack("<H", DISHONEST) + bytes(64) + encode_varint(0)
    compact += COMPACT_ROWS_TAG + bytes(32) + payments
    # The notice need not match the bundle, because the recipient compares them only after the expansion.
    return encode_notice_and_shard(os.urandom(32), os.urandom(32), encode_list([encode_varint(1) + compact]))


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
        for text in ("panicked", "overflow"):
            print_log(*[line[:200] for _, line in cluster.list_log_lines(text)[:1]])
        return (
            f"{ROUND_COUNT} rounds of two messages made {len(set(exits))} honest nodes abort, {len(exits)} times in all"
        )


run_reproduction(reproduce_fault)
