"""Signs and certifies batches as the dishonest member of a `RawCluster`."""

import collections
import hashlib
import hmac
import os
import pathlib
import struct

from peer_messages import *
from py_arkworks_bls12381 import G1Point, Scalar
from support.cluster import SetupError, wait_until
from support.ledger_transactions import KEY_DERIVATION_DOMAIN

ENDORSEMENT_DOMAIN, PAYMENT_CHUNK_DOMAIN = 4, 6
ENDORSEMENT_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"

Batch = collections.namedtuple("Batch", "header signature payments index sequence_count totals session")


class DishonestChain:
    """Signs batches of format 2 as the dishonest member of `cluster`, and collects their certificates."""

    def __init__(self, cluster):
        self.cluster, self.payer = cluster, cluster.dishonest_member
        self.index, self.sequence, self.session, self.digest = 0, 1, 0, cluster.signer.network_id
        self.totals = [0] * (len(cluster.members) + 1)
        key_file = pathlib.Path(cluster.root_directory, "net", f"member-{self.payer}", "member.key")
        seed = bytes.fromhex(key_file.read_text().strip())
        material = compute_digest(KEY_DERIVATION_DOMAIN, encode_bytes(b"endorsement") + seed)
        # KeyGen of draft-irtf-cfrg-bls-signature-04.
        key = hmac.digest(hashlib.sha256(b"BLS-SIG-KEYGEN-SALT-").digest(), material + b"\x00", "sha256")
        first_block = hmac.digest(key, b"\x00\x30\x01", "sha256")
        output = first_block + hmac.digest(key, first_block + b"\x00\x30\x02", "sha256")
        self.endorsement_key = Scalar.from_be_bytes_mod_order(output[:48])

    def sign_batch(self, body, sequence_count, totals, session, payments):
        totals_digest = compute_digest(TOTALS_DOMAIN, encode_bytes(struct.pack(f"<{len(totals)}Q", *totals)))
        header = b"\xff\xff" + struct.pack(
            "<HQQIBQQ", self.payer, self.index + 1, self.sequence, sequence_count, 1, session, 0
        )
        header += self.digest + totals_digest + sum(totals).to_bytes(16, "little") + body
        return Batch(
            header, self.cluster.sign_header(header), payments, self.index + 1, sequence_count, totals, session
        )

    def sign_skip(self, sequence_count=0):
        nonce = os.urandom(16)
        session = int.from_bytes(nonce[:8], "little")
        return self.sign_batch(b"\x01" + nonce, sequence_count, self.totals, session, EMPTY_PAYMENT_LIST)

    def sign_payments(self, payee, payment_count):
        """Returns a batch with `payment_count` payments of one minor unit, and a random remittance root."""
        offset_bits, payee_bits = (payment_count - 1).bit_length(), payee.bit_length()
        layout, row_bytes = bytes([offset_bits, payee_bits, 1]), (offset_bits + payee_bits + 8) // 8
        prefix = (1 << payee_bits | payee) << offset_bits
        rows = b"".join((prefix | offset).to_bytes(row_bytes, "little") for offset in range(payment_count))
        chunks = [rows[start : start + 32 * row_bytes] for start in range(0, len(rows), 32 * row_bytes)]
        root = compute_merkle_root(
            [compute_digest(PAYMENT_CHUNK_DOMAIN, layout + encode_bytes(chunk)) for chunk in chunks]
        )
        totals = [total + payment_count * (index == payee) for index, total in enumerate(self.totals)]
        payments = layout + struct.pack("<H", payment_count) + rows
        return self.sign_batch(b"\x04" + root + os.urandom(32), payment_count, totals, self.session, payments)

    def append_batch(self, batch):
        self.index, self.digest, self.totals, self.session = (
            batch.index,
            hash_header(batch.header),
            batch.totals,
            batch.session,
        )
        self.sequence += batch.sequence_count

    def collect_shares(self, batch, endorsers):
        """Has `endorsers` lock `batch`, and returns their shares by member."""
        prefix, shares = bytes([ENDORSE_TAG]) + compute_merkle_root([hash_header(batch.header)]), {}
        bundle = bytes([BUNDLE_TAG]) + encode_list([batch.header + batch.signature + batch.payments])

        def has_all_shares():
            shares.update(
                {sender: message[-48:] for sender, message in list(self.cluster.received) if message.startswith(prefix)}
            )
            return shares.keys() >= set(endorsers)

        for _ in range(10):
            self.cluster.send_messages([member for member in endorsers if member not in shares], bundle)
            if wait_until(has_all_shares, 2, 0.005):
                return shares
        raise SetupError(f"members {endorsers} endorse index {batch.index}, but only {sorted(shares)} did")

    def certify_batch(self, batch, endorsers):
        """Appends `batch` to the chain, and returns its encoded `CertifiedHeader`, which no honest member has."""
        shares, root = self.collect_shares(batch, endorsers), compute_merkle_root([hash_header(batch.header)])
        message = compute_digest(ENDORSEMENT_DOMAIN, self.cluster.signer.network_id + bytes(8) + root)
        aggregate = G1Point.hash_to_curve(message, ENDORSEMENT_TAG) * self.endorsement_key
        for share in shares.values():
            aggregate += G1Point.from_compressed_bytes(share)
        bitmap = sum(1 << member for member in [*shares, self.payer])
        signers = encode_bytes(bitmap.to_bytes((bitmap.bit_length() + 7) // 8, "little"))
        self.append_batch(batch)
        return batch.header + root + signers + bytes(aggregate.to_compressed_bytes()) + struct.pack("<HHI", 0, 1, 0)

    def open_chain(self):
        certified = self.certify_batch(self.sign_skip(), self.cluster.honest_members)
        self.cluster.send_messages(self.cluster.honest_members, bytes([CERTIFIED_TAG]) + certified)

    def encode_totals(self):
        return encode_bytes(b"".join(map(encode_varint, self.totals)))
