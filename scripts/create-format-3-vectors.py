#!/usr/bin/env python3
"""Prints fixtures/format-3/vectors.txt, following journal/decisions/header-format-3.md.

It shares no code with the Rust implementation, and recomputes each tree recursively.
"""

from collections.abc import Callable
from hashlib import sha256
from struct import pack

NETWORK_ID = bytes([7]) * 32
NONCE = b"0123456789abcdef"
# An input: a format 2 header of payer 1 with index 2, whose next sequence number is 3.
OLD_PARENT = bytes.fromhex("dc48882a0732a99593199388df3a322906e6f9c65e1c471356aa202ac92a7330")
Combine = Callable[[bytes, bytes], bytes]


def compute_hash(domain: int, *parts: bytes) -> bytes:
    return sha256(bytes([domain]) + b"".join(parts)).digest()


def encode_list(items: list[bytes]) -> bytes:
    return pack("<I", len(items)) + b"".join(items)


def encode_string(text: str) -> bytes:
    return pack("<I", len(text.encode())) + text.encode()


def fold_tree(nodes: list[bytes], combine: Combine, index: int = 0) -> tuple[bytes, list[bytes]]:
    """Returns the top node, and the siblings of the leaf at `index`."""
    if len(nodes) == 1:
        return nodes[0], []
    split = 1 << ((len(nodes) - 1).bit_length() - 1)
    left, left_path = fold_tree(nodes[:split], combine, index)
    right, right_path = fold_tree(nodes[split:], combine, index - split)
    return combine(left, right), [*left_path, right] if index < split else [*right_path, left]


def build_merkle_tree(leaves: list[bytes]) -> tuple[bytes, bytes]:
    """Returns the root, and the encoded path of leaf 0."""
    top, path = fold_tree(leaves or [bytes(32)], lambda left, right: compute_hash(9, left, right))
    count = pack("<H", len(leaves))
    return compute_hash(10, count, top), bytes(2) + count + encode_list(path)


def combine_sum_nodes(left: bytes, right: bytes) -> bytes:
    total = sum(int.from_bytes(node[32:], "little") for node in (left, right))
    return compute_hash(73, left, right) + pack("<Q", total)


def combine_ancestors(left: bytes, right: bytes) -> bytes:
    return compute_hash(77, left, right)


def encode_payment(index: int, amount: int, option_tag: bytes = b"") -> bytes:
    salt = compute_hash(71, bytes([3]) * 16, pack("<I", index))[:16]
    texts = [encode_string(text) for text in (f"id-{amount}", "réf", "", "invoice", "", "")]
    return b"".join([salt, pack("<Q", amount), *texts[:2], option_tag, *texts[2:]])


def build_sum_tree(amounts: list[int], payment_index: int = 0) -> tuple[bytes, list[bytes]]:
    leaves = [
        compute_hash(72, encode_payment(index, amount)) + pack("<Q", amount) for index, amount in enumerate(amounts)
    ]
    return fold_tree(leaves, combine_sum_nodes, payment_index)


def hash_totals(pairs: list[tuple[int, int]], shift: int = 0) -> bytes:
    if not pairs:
        return bytes(32)
    if len(pairs) <= 64:
        return compute_hash(75, encode_list([pack("<IQ", *pair) for pair in sorted(pairs)]))
    children = [[pair for pair in pairs if (pair[0] >> shift) % 4 == digit] for digit in range(4)]
    return compute_hash(76, *(hash_totals(child, shift + 2) for child in children))


def encode_peaks(leaves: list[bytes]) -> bytes:
    count, peaks = len(leaves), []
    while leaves:
        size = 1 << (len(leaves).bit_length() - 1)
        peaks.append(fold_tree(leaves[:size], combine_ancestors)[0])
        leaves = leaves[size:]
    return pack("<Q", count) + encode_list(peaks)


class Chain:
    """The chain of payer 1 at block height 20. Appending a header prints it."""

    def __init__(self) -> None:
        self.index, self.sequence, self.previous = 0, 1, NETWORK_ID
        self.ancestors: list[bytes] = []
        self.totals: dict[int, int] = {}

    def append_header(self, name: str, count: int, body: bytes, generation: int = 0) -> None:
        """A nonzero `generation` makes the header a seal."""
        self.index = generation << 40 or self.index + 1
        header = pack("<HIQQI", 0xFFFE, 1, self.index, self.sequence, count)
        header += b"\0" if generation else b"\1" + NONCE[:8]
        header += pack("<Q", 20) + (self.ancestors[-1] if generation else self.previous)
        header += pack("<Q", len(self.ancestors)) + compute_hash(78, encode_peaks(self.ancestors))
        header += hash_totals(list(self.totals.items())) + pack("<I", len(self.totals))
        header += sum(self.totals.values()).to_bytes(16, "little") + body
        self.sequence += count
        self.previous = compute_hash(2, header)
        if not generation:
            self.ancestors.append(self.previous)
        print(name, header.hex())

    def append_rows(self, name: str, rows: dict[int, list[int]], details_root: bytes) -> bytes:
        """Returns the first row's leaf and path. `rows` maps each payee to its amounts."""
        offset, leaves = 0, []
        for payee, amounts in rows.items():
            total = self.totals[payee] = self.totals.get(payee, 0) + sum(amounts)
            leaves.append(pack("<IIQIQ", payee, len(amounts), sum(amounts), offset, total))
            offset += len(amounts)
        root, path = build_merkle_tree([compute_hash(70, leaf) for leaf in leaves])
        self.append_header(name, offset, pack("<BI", 5, len(rows)) + root + details_root)
        return b"".join(leaves[:1]) + path


def main() -> None:
    entries = [encode_string(text) + bytes([reason]) for reason, text in enumerate("abc")]
    failed_ids = bytes([5]) * 16 + encode_list(entries)
    failed_leaf = compute_hash(74, failed_ids)
    rows = {2: [1, 2, 3, 4, 5], 4: [8], 70_000: [10, 20]}
    row_digests = [build_sum_tree(amounts)[0][:32] for amounts in rows.values()]
    details_root, details_path = build_merkle_tree([*row_digests, failed_leaf])

    chain = Chain()
    chain.append_header("skip", 9, b"\1" + NONCE)
    row_proof = chain.append_rows("rows", rows, details_root)
    chain.append_header("empty", 0, b"\2")
    chain.append_rows("no_rows", {}, build_merkle_tree([failed_leaf])[0])
    chain.append_rows("many_rows", {2 * index: [index + 1] for index in range(300)}, NETWORK_ID)
    chain.append_header("seal", 71_303_168, pack("<BQ", 3, 5), generation=1)
    chain.append_header("second_seal", 71_303_168, pack("<BQ", 3, 5), generation=2)
    chain.append_header("skip_after_seal", 9, b"\1" + NONCE)

    payment = encode_payment(2, 3, option_tag=b"\1")
    details = b"\1" + payment[:16] + pack("<I", 2) + encode_list([payment[16:]])
    details += encode_list(build_sum_tree(rows[2], 2)[1]) + details_path
    print("payment_proof", (b"\xff" * 4 + row_proof + b"\1" + bytes(16) + b"\xff" * 4 + details).hex())
    siblings = encode_list(fold_tree(chain.ancestors[:4], combine_ancestors, 1)[1])
    print("ancestor_proof", (pack("<Q", 1) + siblings + encode_peaks(chain.ancestors[:5])).hex())
    print("failed_ids", failed_ids.hex())
    for count in (64, 65):
        root = hash_totals([(payee << 25, 1) for payee in range(count)])
        print(f"totals_root_{count}", root.hex())

    print("old_parent_digest", OLD_PARENT.hex())
    chain.index, chain.sequence, chain.previous = 2, 3, OLD_PARENT
    chain.ancestors, chain.totals = [OLD_PARENT], {2: 30, 4: 5}
    chain.append_header("skip_after_old_parent", 9, b"\1" + NONCE)


if __name__ == "__main__":
    main()
