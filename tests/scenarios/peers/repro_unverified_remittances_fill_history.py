"""No peer may exhaust a node's disk.

Dishonest member 3 of 4 repeats this round 30 times. It has member 0 lock a batch of 8,192 payments to member 0, and sends
it 13 MB of random bytes as that batch's remittances. Members 1 and 2 endorse a skip at the same index, which is no
fraud. It then gives member 0 the certified skip as the entry of a `CutReply`. No payment of the batch is ever saved.
The script measures the history files of each node of member 0, and the dishonest member's outflow and bond.

--control: the remittances have 1 kB.
"""

import base64
import os
import struct
import time

from dishonest_chain import DishonestChain
from peer_messages import *
from support.prelude import IS_CONTROL, SetupError, print_log, run_reproduction, submit_saved_payment, wait_until

MEMBER_COUNT, DISHONEST, VICTIM, OTHERS = 4, 3, 0, [1, 2]
PAYMENT_COUNT, ROUND_COUNT, MAX_HISTORY_BYTES = 8_192, 30, 50_000_000
REMITTANCE_BYTES = 1_000 if IS_CONTROL else 13_000_000


def encode_remittances(index, byte_count):
    """Returns a `Remittances` message whose only payment has a random reference of `byte_count` bytes."""
    reference = base64.b64encode(os.urandom(byte_count * 3 // 4))
    group = os.urandom(16) + encode_list([encode_bytes(b"id") + encode_bytes(reference) + b"\x00"])
    return bytes([REMITTANCES_TAG]) + struct.pack("<Q", index) + group + struct.pack("<HHI", 0, 1, 0)


def encode_cut_reply(entries=(), batches=()):
    return bytes([CUT_REPLY_TAG]) + encode_list(entries) + encode_list(batches) + b"\x00"


def wait_for_head(cluster, member, index, timeout_seconds):
    """Returns whether `member` announces the dishonest member's head at `index` within `timeout_seconds`."""
    announcement = bytes([ANNOUNCE_TAG]) + encode_list([struct.pack("<HQ", DISHONEST, index)])
    return wait_until(lambda: (member, announcement) in cluster.received, timeout_seconds, 0.005)


def run_round(cluster, chain):
    cluster.received.clear()
    payments, skip = chain.sign_payments(VICTIM, PAYMENT_COUNT), chain.sign_skip(PAYMENT_COUNT)
    certified = chain.certify_batch(skip, OTHERS)
    cluster.send_messages([VICTIM], encode_remittances(payments.index, REMITTANCE_BYTES))
    chain.collect_shares(payments, [VICTIM])
    # The victim accepts a reply only while its request is outstanding, and an announcement makes it send one.
    reply = encode_cut_reply(entries=[certified + skip.signature + chain.encode_totals()])
    announcement = bytes([ANNOUNCE_TAG]) + encode_list([struct.pack("<HQ", DISHONEST, skip.index)])
    for _ in range(600):
        cluster.send_messages([VICTIM], announcement, reply, bytes([CERTIFIED_TAG]) + certified)
        if wait_for_head(cluster, VICTIM, skip.index, 0.05):
            break
    else:
        raise SetupError(f"member {VICTIM} merges the skip at index {skip.index}")
    cluster.send_messages(OTHERS, bytes([CERTIFIED_TAG]) + certified)


def reproduce_fault():
    with RawCluster(MEMBER_COUNT, ["--block-interval", "1s"]) as cluster:
        submit_saved_payment(cluster.members[0][0], "before", "member-1", 1)
        chain, start = DishonestChain(cluster), time.monotonic()
        chain.open_chain()
        for _ in range(ROUND_COUNT):
            run_round(cluster, chain)
        seconds = time.monotonic() - start
        submit_saved_payment(cluster.members[0][0], "after", "member-1", 1)
        time.sleep(2)
        sizes = {node.name: os.path.getsize(f"{node.data_directory}/history") for node in cluster.members[VICTIM]}
        print_log(f"{ROUND_COUNT} rounds in {seconds:.0f} s; history bytes by node:", sizes)
        print_log("dishonest account:", cluster.get_account(DISHONEST))
        events = cluster.members[VICTIM][0].read_feed() or []
        print_log("payments received:", sum(event["type"].startswith("payment.received") for event in events))
        print_log("bans:", len(cluster.list_log_lines("ignoring a faulty member")))
        if min(sizes.values()) > MAX_HISTORY_BYTES:
            return f"in {seconds:.0f} s a member that paid nothing added {min(sizes.values()) // 10**6} MB to each history of member 0"


run_reproduction(reproduce_fault)
