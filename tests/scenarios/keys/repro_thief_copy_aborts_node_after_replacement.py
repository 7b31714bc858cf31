# fixed:
"""A thief of a node key makes the firm's node abort after the key is frozen and replaced.

The thief stores a log of failed ids with a valid tag and a count of 2^64 - 1 at the other members. The firm freezes and
replaces the key, and keeps its disk. Its node takes that copy over, and the count overflows with its next failed id.
--control uses a count of 2^32.
"""

import hashlib
import shutil
import struct
import time

from support.founded_network import IS_CONTROL, Network, print_log, require_value, run_reproduction, wait_until
from support.ledger_transactions import KEY_DERIVATION_DOMAIN, MemberSigner, compute_digest, encode_base_multiple
from support.raw_member import RawMember

FAILED_IDS_TAG, FAILED_IDS_ACK_TAG, MEMBER_SECRET_DOMAIN, CAPACITY = 26, 32, 61, 32_768


class KeyFileSigner(MemberSigner):
    def __init__(self, key_file):
        seed = bytes.fromhex(key_file.read_text().strip())
        digest = compute_digest(KEY_DERIVATION_DOMAIN, struct.pack("<I", 7) + b"signing" + seed)
        secret = hashlib.sha512(digest).digest()
        self.scalar = int.from_bytes(secret[:32], "little") & (1 << 254) - 8 | 1 << 254
        self.prefix, self.public_key = secret[32:], encode_base_multiple(self.scalar)


def encode_tagged_log(key_file, count):
    signature = KeyFileSigner(key_file).sign_message(compute_digest(MEMBER_SECRET_DOMAIN, b""))
    secret = compute_digest(MEMBER_SECRET_DOMAIN, signature)
    log = struct.pack(f"<QQI{CAPACITY}Q", count, 0, CAPACITY, *range(CAPACITY))
    return log + compute_digest(MEMBER_SECRET_DOMAIN, secret + b"\xff" * 4 + log)


def has_recovered(node):
    status = node.get_status().get("member_status") or {}
    return status.get("accepting") or status.get("failed_ids_lost")


def reproduce_bug():
    with Network() as network:
        firm, node = network[0], network[0].nodes[0]
        firm.separate_owner_key()
        firm.require_payment("first", "m1", 1)
        node.stop()
        log = encode_tagged_log(firm.key_file, 2**32 if IS_CONTROL else 2**64 - 1)
        with RawMember(node.config_file) as thief:

            def send_copies():
                for recipient in (1, 2, 3):
                    thief.send_message(recipient, bytes([FAILED_IDS_TAG]) + log + b"\x01")
                return len({sender for sender, it in list(thief.received) if it[0] == FAILED_IDS_ACK_TAG}) == 3

            require_value(wait_until(send_copies, 20, 1), "the other members answer the thief")
        firm.require_owner_command("freeze")
        key_file = network.directory / "new.key"
        network.generate_key(key_file)
        firm.require_owner_command("rotate-keys", "--new-key-file", key_file)
        shutil.copy(key_file, node.directory / "member.key")
        abort_count = 0
        for attempt in range(3):
            node.start()
            wait_until(lambda: not node.is_running() or has_recovered(node), 20)
            statuses = []
            for index in range(2):
                statuses.append(node.cancel_payment(f"invoice-{attempt}-{index}")[0])
                time.sleep(1)
            print_log("cancellations:", statuses, "exit status:", node.process.poll())
            abort_count += not node.is_running()
            if node.is_running() and not wait_until(lambda: node.cancel_payment("invoice")[0] == 404, 30):
                return "the firm cannot replace the thief's copies, so its cancellation gets no answer"
            node.stop()
        panics = [line for line in node.log_file.read_text().splitlines() if "panicked" in line or "overflow" in line]
        require_value("invalid tag" not in node.log_file.read_text(), "the tag is valid")
        return f"the node aborted in {abort_count} of 3 runs: {panics[:2]}" if abort_count else None


run_reproduction(reproduce_bug)
