"""A retry must not pay twice, and an id that was never paid must not be reported as paid.

The node key of m0 is stolen, frozen and replaced, as the runbook says. Dishonest member m3 has the old key.
m0 then pays `invoice-1` to honest m1 with its new key, and later loses its disk. m3 answers its `ReceiptBackupQuery` with an item that
is encrypted under the old key. That item is a receipt without any signature, for the same amount and payee, with the id `invoice-2`.
The client of m0 then repeats `invoice-1`, and submits `invoice-2`.

--control: m3 encrypts the same item under a random secret.
"""

import os
import struct
import time

from support.founded_network import IS_CONTROL, Network, print_log, require_value, run_reproduction, wait_until
from support.raw_member import RawMember
from support.replaced_key import encrypt_backup_item, replace_stolen_key

BACKUP_QUERY_TAG, BACKUP_TAG, PAYER, PAYEE, AMOUNT = 141, 142, 0, 1, 500_000


def encode_bytes(value):
    return struct.pack("<I", len(value)) + value


def encode_forged_item(sequence, payment_id):
    """Returns a `BackupItem` with a saved receipt of one payment. All of its digests and signatures are zeros."""
    header = b"\xfe\xff" + struct.pack("<IQQIBQQ", PAYER, 1, sequence, 1, 1, 1, 0) + bytes(32 + 8 + 32 + 32 + 4 + 16)
    header += b"\x05" + struct.pack("<I", 1) + bytes(64)
    path = struct.pack("<HHI", 0, 1, 0)
    certified = header + bytes(32) + encode_bytes(b"\x07") + bytes(48) + path
    row = b"\xff" * 4 + struct.pack("<IIQIQ", PAYEE, 1, AMOUNT, 0, AMOUNT) + path
    detail = struct.pack("<Q", AMOUNT) + encode_bytes(payment_id.encode()) + encode_bytes(b"") + b"\x00"
    details = bytes(16) + b"\xff" * 4 + bytes(1 + 16) + struct.pack("<II", 0, 1) + detail + bytes(4) + path
    receipt = certified + bytes(64) + struct.pack("<H", PAYEE) + row + b"\x01" + details
    return struct.pack("<HQB", PAYEE, 0, 0) + receipt


def reproduce_bug():
    with Network() as network:
        payer, payee = network[PAYER], network[PAYEE]
        secret = replace_stolen_key(payer)
        sequence = int(payer.require_payment("invoice-1", payee.name, AMOUNT)["sequence"])
        require_value(wait_until(lambda: payee.list_received_ids() == ["invoice-1"], 30), "m1 has invoice-1")
        item = encrypt_backup_item(os.urandom(32) if IS_CONTROL else secret, encode_forged_item(sequence, "invoice-2"))

        def answer_query(member, sender, message):
            if (sender, message[0]) == (PAYER, BACKUP_QUERY_TAG):
                member.send_message(PAYER, bytes([BACKUP_TAG]) + struct.pack("<I", 1) + encode_bytes(item))

        # A restored member abstains at first, so a quorum then needs the dishonest member's ordinary node too.
        network[3].stop()
        with RawMember(network[3].nodes[0].config_file, answer_query):
            payer.wipe()
            payer.start()
            time.sleep(8)
        network[3].start()
        payer.require_ready()
        for payment_id in ("invoice-1", "invoice-2"):
            print_log(payment_id, "after the recovery:", payer.nodes[0].get_payment(payment_id))
        for payment_id in ("invoice-1", "invoice-2"):
            payment = payer.require_payment(payment_id, payee.name, AMOUNT)
            print_log("POST", payment_id, {key: payment.get(key) for key in ("status", "sequence")})
        wait_until(lambda: len(payee.list_received_ids()) == 2, 30)
        received_ids = payee.list_received_ids()
        print_log("m1 has received", received_ids)
        if received_ids == ["invoice-1", "invoice-2"]:
            return None
        return f"m0 reports invoice-1 and invoice-2 as saved, but m1 has received {received_ids}"


run_reproduction(reproduce_bug)
