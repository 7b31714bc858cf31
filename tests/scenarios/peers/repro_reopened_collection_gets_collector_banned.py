"""No member may make an honest member ban another honest one.

Dishonest member 3 of 4 acts as the aggregator of its own skip. It names member 0 as the collector of members 0 and 3, and members 1
and 2 as their own collectors. It sends member 0 an invalid share, which that passes on in an unverified sum. Before member 0 checks
the share, member 3 displaces that collection with 16 others. It repeats that up to 40 times, and disconnects.

--control: member 3 sends no invalid share.
"""

import os

from peer_messages import *
from support.coalition import IS_CONTROL, print_log, require_value, run_reproduction, wait_until
from support.prelude import PAID_STATUSES, submit_saved_payment

MEMBER_COUNT, DISHONEST, COLLECTOR, ROUND_COUNT, MAX_COLLECTION_COUNT, TIMEOUT_SECONDS = 4, 3, 0, 40, 16, 30
COLLECTORS_TAG, SKIP_TAG, UNKNOWN_EPOCH = 52, b"\x01", 1_000
G1_GENERATOR = bytes.fromhex(
    "97f1d3a73197d7942695638c4fa9ac0fc3688c4f9774b905a14e3a3f171bac586c55e83ff97a1aeffb3af00adb22c6bb"
)


def create_bundle(cluster, index):
    """Returns the root and the message of a bundle with one skip at `index`."""
    nonce, totals_digest = os.urandom(16), compute_zero_totals_digest(MEMBER_COUNT)
    session = int.from_bytes(nonce[:8], "little")
    skip = encode_format_2_header(DISHONEST, index, session, cluster.signer.network_id, totals_digest, SKIP_TAG + nonce)
    message = bytes([BUNDLE_TAG]) + encode_list([skip + cluster.sign_header(skip) + EMPTY_PAYMENT_LIST])
    return compute_merkle_root([hash_header(skip)]), message


def encode_share(root, epoch):
    return bytes([ENDORSE_TAG]) + root + struct.pack("<I", epoch) + G1_GENERATOR


def send_invalid_shares(cluster):
    groups = [
        struct.pack("<BHB", 1, 0, 0) + encode_bytes(b"\x09"),
        struct.pack("<BHBH", 1, 1, 1, 2) + encode_bytes(b"\x06"),
    ]
    cluster.send_messages(cluster.honest_members, bytes([COLLECTORS_TAG]) + encode_list(groups) + b"\x00")
    # The first is a conflicting skip, so that the collector does not endorse the bundle. The others are ahead of the cut.
    decoy, (root, bundle) = create_bundle(cluster, 1)[1], create_bundle(cluster, 1)
    fillers = [create_bundle(cluster, 100 + index) for index in range(MAX_COLLECTION_COUNT)]
    # A share of an unknown epoch opens a collection, and is not checked.
    displacing_shares = [encode_share(filler_root, UNKNOWN_EPOCH) for filler_root, _ in fillers]
    cluster.send_messages([COLLECTOR], decoy)
    time.sleep(0.1)
    cluster.send_messages([COLLECTOR], *[message for _, message in fillers])
    cluster.send_messages(cluster.honest_members, bundle)
    time.sleep(0.1)
    for _ in range(ROUND_COUNT):
        cluster.send_messages([COLLECTOR], encode_share(root, UNKNOWN_EPOCH if IS_CONTROL else 0))
        time.sleep(0.003)
        cluster.send_messages([COLLECTOR], *displacing_shares)
        time.sleep(0.01)
    time.sleep(1)


def reproduce_fault():
    with RawCluster(MEMBER_COUNT, ["--block-interval", "1s", "--replicas", "1"]) as cluster:
        payer = cluster.members[1][0]
        submit_saved_payment(payer, "before", "member-2", 1)
        send_invalid_shares(cluster)
        cluster.coalition.kill()
        all_bans = cluster.list_log_lines("ignoring a faulty")
        for node, line in all_bans:
            print_log(f"member {node.member}:", line[-100:])
        bans = [line for _, line in all_bans if f"member-{DISHONEST}" not in line]
        start = time.monotonic()
        is_saved = wait_until(
            lambda: payer.submit_payment("after", "member-2", 1, wait=1).body.get("status") in PAID_STATUSES,
            TIMEOUT_SECONDS,
        )
        outcome = f"was {'saved' if is_saved else 'not saved'} after {time.monotonic() - start:.1f} s"
        print_log("a payment from member 1 to member 2", outcome)
        if not bans:
            require_value(is_saved, "the honest members can pay each other")
            return None
        return f"{len(bans)} honest members banned honest member {COLLECTOR}, and the next payment {outcome}"


run_reproduction(reproduce_fault)
