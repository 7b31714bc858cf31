"""No member may make an honest member ban another honest one.

Dishonest member 5 of 6 acts as the aggregator of its own skips, and names one honest member as the collector. The victim, member 0,
has locked a conflicting skip, which is no fraud. It gets the bundle with a signature of zeros, and the others the signed one.
The collector forms the certificate, and sends it to the victim. Member 5 repeats that with each other honest member, and disconnects.

--control: the victim gets the signed bundle.
"""

import os

from peer_messages import *
from support.coalition import IS_CONTROL, require_value, run_reproduction, wait_until
from support.prelude import submit_saved_payment

MEMBER_COUNT, DISHONEST, VICTIM, TIMEOUT_SECONDS = 6, 5, 0, 30
COLLECTORS_TAG, COLLECTED_CERTIFICATE_TAG, SKIP_TAG = 52, 53, b"\x01"
LINK_REPORT_TAG, LINK_REPORT_ACK_TAG = 23, 24


def create_skip(index, previous):
    nonce = os.urandom(16)
    session, totals_digest = int.from_bytes(nonce[:8], "little"), compute_zero_totals_digest(MEMBER_COUNT)
    return encode_format_2_header(DISHONEST, index, session, previous, totals_digest, SKIP_TAG + nonce)


def encode_bundle_message(header, signature):
    return bytes([BUNDLE_TAG]) + encode_list([header + signature + EMPTY_PAYMENT_LIST])


def encode_plan_message(collector):
    group = struct.pack("<BHB", 1, collector, 0) + encode_bytes(bytes([(1 << MEMBER_COUNT) - 1]))
    return bytes([COLLECTORS_TAG]) + encode_list([group]) + b"\x00"


def report_good_links(cluster):
    """Members follow the plan of collectors only of a likely aggregator, which must have reported its links."""
    nonce = os.urandom(8)
    report = encode_list([b"\x01"] * MEMBER_COUNT) + struct.pack("<HB", 0, 0)
    cluster.send_messages(cluster.honest_members, bytes([LINK_REPORT_TAG]) + report + b"\x01" + nonce)
    acknowledgement = bytes([LINK_REPORT_ACK_TAG]) + nonce
    require_value(
        wait_until(lambda: set(cluster.list_senders(acknowledgement)) >= set(cluster.honest_members), 10),
        "every honest member acknowledges the link report",
    )


def certify_skip(cluster, collector, index, previous):
    """Returns the digest of the certified skip."""
    decoy, skip = create_skip(index, previous), create_skip(index, previous)
    signature, others = cluster.sign_header(skip), [member for member in cluster.honest_members if member != VICTIM]
    cluster.send_messages(cluster.honest_members, encode_plan_message(collector))
    cluster.send_messages([VICTIM], encode_bundle_message(decoy, cluster.sign_header(decoy)))
    time.sleep(0.15)
    cluster.send_messages([VICTIM], encode_bundle_message(skip, signature if IS_CONTROL else bytes(64)))
    time.sleep(0.05)
    cluster.send_messages(others, encode_bundle_message(skip, signature))
    prefix = struct.pack("<BH", COLLECTED_CERTIFICATE_TAG, DISHONEST) + compute_merkle_root([hash_header(skip)])
    require_value(
        wait_until(lambda: collector in cluster.list_senders(prefix), 10), f"member {collector} certifies skip {index}"
    )
    time.sleep(1)
    return hash_header(skip)


def reproduce_fault():
    with RawCluster(MEMBER_COUNT, ["--block-interval", "1s", "--replicas", "1"]) as cluster:
        victim = cluster.members[VICTIM][0]
        submit_saved_payment(victim, "before", "member-1", 1)
        report_good_links(cluster)
        previous = cluster.signer.network_id
        for collector in range(1, DISHONEST):
            previous = certify_skip(cluster, collector, collector, previous)
        return describe_honest_bans(cluster, victim, TIMEOUT_SECONDS)


run_reproduction(reproduce_fault)
