# open:
"""A replaced node key must neither cause a rollback report, nor hold the firm's payments or revoke its tokens.

Dishonest member 6 of 7 has the node key of member 0. The owner replaces the key and restarts its node, whose disk is
intact. Member 6 answers the recovery with a batch that the old key has signed after the freeze, and with a log of
failed ids that leaves a gap. The batch causes a rollback report, which disables the guard against such a log.

--control: member 6 returns the same log, and no batch.
"""

import glob
import json
import os
import pathlib
import re
import shutil
import struct
import time
import tomllib

from peer_messages import *
from support.raw_member import RawMember
from support.replaced_key import MEMBER_SECRET_DOMAIN, derive_secret

MEMBER_COUNT, VICTIM, PAYEE, THIEF, FIRST_AMOUNT = 7, 0, 1, 6, 100
LOCK_QUERY_TAG, LOCK_REPORT_TAG = 10, 11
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


def encode_log_with_gap(secret):
    """Returns a `FailureLog` of 1,000 entries that has only its last one."""
    log = struct.pack("<QQIQ", 1_000, 0, 1, 1_000)
    return log + compute_digest(MEMBER_SECRET_DOMAIN, secret + b"\xff" * 4 + log)


def require_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    require_value(result.returncode == 0, f"kupari {arguments[:2]}: {result.stderr}")
    return result.stdout.strip()


def get_balance(cluster, member):
    return int(cluster.get_account(member)["settled_minor"])


def reproduce_fault():
    with RawCluster(MEMBER_COUNT, ["--replicas", "1", "--block-interval", "3s", "--settlement-interval", "9999h"]) as cluster:
        node, key_file = cluster.members[VICTIM][0], os.path.join(cluster.root_directory, "owner.key")
        stolen_key, opening_balance = MemberSigner(cluster, VICTIM), get_balance(cluster, VICTIM)
        owner_key = json.loads(require_command(cluster, "keys", "generate", "--key-file", key_file, "--json"))["public_key"]
        require_command(cluster, "member", "set-owner-key", owner_key, "--config", node.config_file)
        response = node.call_api("POST", "/v1/tokens", {"name": "erp", "permissions": ["read", "pay"]})
        require_value(response.status == 201, f"the token is created, got {response.body}")
        submit_saved_payment(node, "first", f"member-{PAYEE}", FIRST_AMOUNT)
        balance = opening_balance - FIRST_AMOUNT
        # The payment stays unsettled, so the seal first needs the head, and takes one more block.
        time.sleep(1)
        headers = list_victim_headers(cluster)

        cluster.coalition.kill()
        cluster.coalition.wait()
        thief_node = cluster.members[THIEF][0]
        new_key_file = os.path.join(cluster.root_directory, "new.key")
        require_command(cluster, "keys", "generate", "--key-file", new_key_file)
        options = ["--new-key-file", new_key_file, "--config", node.config_file, "--owner-key", key_file]
        print_log(require_command(cluster, "member", "rotate-keys", *options))
        node.kill()
        with open(node.config_file, "rb") as config_file:
            node_key_file = os.path.join(os.path.dirname(node.config_file), tomllib.load(config_file)["key_file"])
        forged_log = encode_log_with_gap(derive_secret(pathlib.Path(node_key_file)))
        shutil.copy(new_key_file, node_key_file)
        locks, nonces = [] if IS_CONTROL else [sign_theft(stolen_key, headers, balance)], []

        def answer_query(member, sender, message):
            if (sender, message[0]) == (VICTIM, LOCK_QUERY_TAG):
                nonces.append(message[1:9])
                report = nonces[-1] + encode_list([]) + encode_list(locks) + b"\x01" + forged_log
                member.send_message(VICTIM, bytes([LOCK_REPORT_TAG]) + report)

        # A scripted member learns the new key only from a stored view of the ledger, which every member has.
        time.sleep(1)
        os.makedirs(thief_node.data_directory, exist_ok=True)
        for path in require_value(glob.glob(cluster.members[PAYEE][0].data_directory + "/ledger-*"), "a view is stored"):
            shutil.copy(path, thief_node.data_directory)
        with RawMember(thief_node.config_file, answer_query):
            node.start()
            require_value(wait_until(lambda: nonces, 30), "the restarted node asks the thief for its locks")
            is_accepted = wait_until(lambda: node.submit_payment("new", f"member-{PAYEE}", 1, wait=5).status in (201, 202), 90)
            require_value(is_accepted, "member 0 accepts a payment with its new key")
        payment = node.submit_payment("new", f"member-{PAYEE}", 1, wait=5).body
        event_types = [event["type"] for event in require_value(node.read_feed(), "the feed is readable")]
        token_names = [token["name"] for token in node.call_api("GET", "/v1/tokens").body["data"]]
        violations = {
            "an intact member reports a rollback": "member.rolled_back" in event_types,
            "a new funded payment waits on a confirmation": payment.get("waiting_on") == "confirmation",
            "its replicated token is revoked": "erp" not in token_names,
        }
        return "; ".join(description for description, is_violated in violations.items() if is_violated)


run_reproduction(reproduce_fault)
