"""No message of one member may stop the other members' nodes, or make their data unreadable.

Dishonest member 3 of 4 opens its chain in header format 2, and has every honest member lock an empty header. It then announces a
bundle, and sends it as one shard. Its compact batch has the same index, and the `Rows` body of format 3. Member 3 then disconnects.
The honest members try to pay each other, before and after a restart of their nodes.

--replicas N: the number of nodes per member. The default is that of `kupari devnet create`.
--control: the conflicting header has the `Empty` body, which is valid in format 2.
"""

import os
import sys

from peer_messages import *
from support.coalition import IS_CONTROL, print_log, require_value, run_reproduction, wait_until
from support.prelude import PAID_STATUSES, submit_saved_payment

MEMBER_COUNT, DISHONEST, TIMEOUT_SECONDS = 4, 3, 25
SKIP_TAG, EMPTY_BODY, ROWS_BODY, COMPACT_NO_PAYMENTS_TAG = b"\x01", b"\x02", b"\x05" + bytes(68), b"\x03"


def send_conflicting_header(cluster):
    honest, nonce, totals_digest = cluster.honest_members, os.urandom(16), compute_zero_totals_digest(MEMBER_COUNT)
    session = int.from_bytes(nonce[:8], "little")

    def encode_batch(header):
        return header + cluster.sign_header(header) + EMPTY_PAYMENT_LIST

    skip = encode_format_2_header(DISHONEST, 1, session, cluster.signer.network_id, totals_digest, SKIP_TAG + nonce)
    cluster.send_messages(honest[:1], bytes([SUBMIT_TAG]) + encode_batch(skip))
    certificate_prefix = bytes([CERTIFICATE_TAG]) + compute_merkle_root([hash_header(skip)])
    require_value(wait_until(lambda: cluster.list_senders(certificate_prefix), 20), "the first skip is certified")
    time.sleep(0.5)

    lock = encode_format_2_header(DISHONEST, 2, session, hash_header(skip), totals_digest, EMPTY_BODY)
    body = EMPTY_BODY if IS_CONTROL else ROWS_BODY
    rival = encode_format_2_header(DISHONEST, 2, session, hash_header(skip), totals_digest, body, block_height=1)
    compact = struct.pack("<H", DISHONEST) + cluster.sign_header(rival) + totals_digest
    compact += COMPACT_NO_PAYMENTS_TAG + body + struct.pack("<IQ", 0, 1)
    rival_root = compute_merkle_root([hash_header(rival)])
    messages = encode_notice_and_shard(
        rival_root, encode_list([encode_batch(rival)]), encode_list([encode_varint(2) + compact])
    )

    cluster.send_messages(honest, bytes([BUNDLE_TAG]) + encode_list([encode_batch(lock)]))
    share_prefix = bytes([ENDORSE_TAG]) + compute_merkle_root([hash_header(lock)])
    require_value(wait_until(lambda: len(cluster.list_senders(share_prefix)) == 3, 10, 0.002), "all lock the header")
    cluster.send_messages(honest, *messages)
    refusal_prefix = bytes([REFUSE_TAG]) + rival_root
    wait_until(lambda: len(cluster.list_senders(refusal_prefix)) == 3, 3)
    print_log("members that refused the conflicting header:", sorted(cluster.list_senders(refusal_prefix)))


def save_payment(cluster, payment_id):
    """Returns whether a payment from member 0 to member 1 is saved within `TIMEOUT_SECONDS`."""

    def is_saved():
        responses = [node.submit_payment(payment_id, "member-1", 1, wait=1) for node in cluster.members[0]]
        return any(response.body.get("status") in PAID_STATUSES for response in responses)

    return bool(wait_until(is_saved, TIMEOUT_SECONDS, 0.5))


def reproduce_fault():
    options = sys.argv[sys.argv.index("--replicas") :][:2] if "--replicas" in sys.argv else []
    with RawCluster(MEMBER_COUNT, ["--block-interval", "1s", *options]) as cluster:
        submit_saved_payment(cluster.members[0][0], "before", "member-1", 1)
        send_conflicting_header(cluster)
        cluster.coalition.kill()
        time.sleep(5)
        print_log("the dishonest member's status:", cluster.get_account(DISHONEST)["status"])
        is_saved_before = save_payment(cluster, "before-restart")
        print_log(
            "saved before any restart:", is_saved_before, "ready:", [it.name for it in cluster.nodes if it.is_ready()]
        )
        for node in cluster.nodes:
            node.kill()
            node.start()
        is_saved_after = save_payment(cluster, "after-restart")
        print_log(
            "saved after a restart:", is_saved_after, "ready:", [it.name for it in cluster.nodes if it.is_ready()]
        )
        if is_saved_before and is_saved_after:
            return None
        node = cluster.members[1][0]
        print_log("waiting_on:", node.get_status().get("waiting_on"))
        for stopped_node in cluster.members[1]:
            stopped_node.kill()
        for command in (["verify"], ["settle", "--timeout", "10s"]):
            result = cluster.run_command(*command, "--config", node.config_file)
            print_log(
                f"kupari {command[0]}:", result.returncode, " ".join((result.stdout + result.stderr).split())[-300:]
            )
        faulty_nodes = {node.name for node, _ in cluster.list_log_lines("stopped signing after a fault")}
        require_value(faulty_nodes, "a node has logged a storage fault")
        return f"{len(faulty_nodes)} of {len(cluster.nodes)} honest nodes cannot read their data, and the honest members cannot pay"


run_reproduction(reproduce_fault)
