"""Steps of a dishonest member that has stolen the node key of member 0."""

import glob
import json
import os
import re
import shutil
import struct
import time
import tomllib

from peer_messages import *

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


def require_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    require_value(result.returncode == 0, f"kupari {arguments[:2]}: {result.stderr}")
    return result.stdout.strip()


def get_balance(cluster, member):
    return int(cluster.get_account(member)["settled_minor"])


def set_owner_key(cluster):
    """Gives the victim a separate owner key, and returns its file."""
    key_file = os.path.join(cluster.root_directory, "owner.key")
    owner_key = json.loads(require_command(cluster, "keys", "generate", "--key-file", key_file, "--json"))["public_key"]
    require_command(cluster, "member", "set-owner-key", owner_key, "--config", cluster.members[VICTIM][0].config_file)
    return key_file


def get_node_key_file(node):
    with open(node.config_file, "rb") as config_file:
        return os.path.join(os.path.dirname(node.config_file), tomllib.load(config_file)["key_file"])


def replace_node_key(cluster, owner_key_file):
    """Stops the scripted member, replaces the victim's key, and leaves its node stopped with the new key installed."""
    node, new_key_file = cluster.members[VICTIM][0], os.path.join(cluster.root_directory, "new.key")
    cluster.coalition.kill()
    cluster.coalition.wait()
    require_command(cluster, "keys", "generate", "--key-file", new_key_file)
    options = ["--new-key-file", new_key_file, "--config", node.config_file, "--owner-key", owner_key_file]
    print_log(require_command(cluster, "member", "rotate-keys", *options))
    node.kill()
    shutil.copy(new_key_file, get_node_key_file(node))


def copy_view_to_thief(cluster):
    """A scripted member learns the new key only from a stored view of the ledger, which every member has."""
    time.sleep(1)
    data_directory = cluster.members[THIEF][0].data_directory
    os.makedirs(data_directory, exist_ok=True)
    for path in require_value(glob.glob(cluster.members[PAYEE][0].data_directory + "/ledger-*"), "a view is stored"):
        shutil.copy(path, data_directory)
