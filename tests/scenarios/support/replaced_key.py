"""What a dishonest member can compute from another member's replaced node key."""

import hashlib
import struct

from support.ledger_transactions import KEY_DERIVATION_DOMAIN, MemberSigner, compute_digest, encode_base_multiple

MEMBER_SECRET_DOMAIN = 61


class KeyFileSigner(MemberSigner):
    def __init__(self, key_file):
        seed = bytes.fromhex(key_file.read_text().strip())
        digest = compute_digest(KEY_DERIVATION_DOMAIN, struct.pack("<I", 7) + b"signing" + seed)
        secret = hashlib.sha512(digest).digest()
        self.scalar = int.from_bytes(secret[:32], "little") & (1 << 254) - 8 | 1 << 254
        self.prefix, self.public_key = secret[32:], encode_base_multiple(self.scalar)


def derive_secret(key_file):
    signature = KeyFileSigner(key_file).sign_message(compute_digest(MEMBER_SECRET_DOMAIN, b""))
    return compute_digest(MEMBER_SECRET_DOMAIN, signature)


def replace_stolen_key(firm):
    """Follows the runbook for a stolen node key, and returns the secret of that key."""
    secret = derive_secret(firm.key_file)
    firm.separate_owner_key()
    firm.require_owner_command("freeze")
    firm.stop()
    firm.rotate_keys()
    firm.start()
    firm.require_ready()
    return secret


def compute_chacha20_block(key, counter):
    """Returns one block of the key stream of RFC 8439 for the nonce 0."""
    initial = list(struct.unpack("<16I", b"expand 32-byte k" + key + struct.pack("<I", counter) + bytes(12)))
    state = initial[:]
    columns = [(0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15)]
    diagonals = [(0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14)]
    for a, b, c, d in (columns + diagonals) * 10:
        for total, addend, target, shift in [(a, b, d, 16), (c, d, b, 12), (a, b, d, 8), (c, d, b, 7)]:
            state[total] = (state[total] + state[addend]) % 2**32
            value = state[target] ^ state[total]
            state[target] = (value << shift | value >> 32 - shift) % 2**32
    return struct.pack("<16I", *[(left + right) % 2**32 for left, right in zip(state, initial)])


def encrypt_backup_item(secret, item):
    """Returns the ChaCha20-Poly1305 ciphertext, the tag and the salt, as `cipher::encrypt_item` does."""
    salt = bytes(16)
    key = compute_digest(MEMBER_SECRET_DOMAIN, secret + struct.pack("<I", 2**32 - 2) + salt)
    stream = b"".join(compute_chacha20_block(key, counter) for counter in range(len(item) // 64 + 2))
    ciphertext = bytes(left ^ right for left, right in zip(item, stream[64:]))
    factor = int.from_bytes(stream[:16], "little") & 0x0FFFFFFC0FFFFFFC0FFFFFFC0FFFFFFF
    padded, accumulator = ciphertext + bytes(-len(item) % 16) + struct.pack("<QQ", 0, len(item)), 0
    for start in range(0, len(padded), 16):
        accumulator = (
            (accumulator + int.from_bytes(padded[start : start + 16] + b"\x01", "little")) * factor % (2**130 - 5)
        )
    tag = (accumulator + int.from_bytes(stream[16:32], "little")) % 2**128
    return ciphertext + tag.to_bytes(16, "little") + salt
