"""A frozen and replaced node key must not stop its former member's payments.

The machine of a pair's sole writer is stolen, with its disk and the node key. The firm freezes and replaces the key.
One dishonest member of seven has the old key, and answers each query for copies of the queue with a new forged copy:
a hold that has reserved the whole balance. The fetch never ends, so the old key stays trusted. The operator cancels
every forged payment.

--control: the dishonest member encrypts the same copies under a random secret.
"""

import contextlib
import os
import struct
import time

from support.founded_network import IS_CONTROL, Network, print_log, run_reproduction, wait_until
from support.ledger_transactions import compute_digest
from support.raw_member import RawMember
from support.replaced_key import MEMBER_SECRET_DOMAIN, compute_chacha20_block, derive_secret

COPY_QUERY_TAG, COPY_PAGES_TAG, VICTIM, DISHONEST_MEMBER, MAX_ACCOUNT_ID = 134, 135, 0, 6, 6
HAS_CONTROLS, ATTACK_SECONDS = 4, 70


def encode_bytes(value):
    return struct.pack("<I", len(value)) + value


def encrypt_queue_copy(secret, plaintext):
    salt, associated_data = bytes(16), b"queue"
    key = compute_digest(MEMBER_SECRET_DOMAIN, secret + struct.pack("<I", 2**32 - 2) + salt)
    stream = b"".join(compute_chacha20_block(key, counter) for counter in range(len(plaintext) // 64 + 2))
    ciphertext = bytes(left ^ right for left, right in zip(plaintext, stream[64:]))
    factor, accumulator = int.from_bytes(stream[:16], "little") & 0x0FFFFFFC0FFFFFFC0FFFFFFC0FFFFFFF, 0
    padded = b"".join(it + bytes(-len(it) % 16) for it in (associated_data, ciphertext))
    padded += struct.pack("<QQ", len(associated_data), len(ciphertext))
    for start in range(0, len(padded), 16):
        block = int.from_bytes(padded[start : start + 16] + b"\x01", "little")
        accumulator = (accumulator + block) * factor % (2**130 - 5)
    tag = (accumulator + int.from_bytes(stream[16:32], "little")) % 2**128
    return ciphertext + tag.to_bytes(16, "little") + salt


def encode_reserved_hold(payment_id, amount):
    remittance = encode_bytes(payment_id.encode()) + encode_bytes(b"") + b"\x00"
    controls = bytes([1, 0, 1, 0, 0]) + struct.pack("<I", 0)
    return remittance + struct.pack("<HQB", DISHONEST_MEMBER, amount, HAS_CONTROLS) + controls


def reproduce_bug():
    with Network((2, 1, 1, 1, 1, 1, 1)) as network:
        victim, payee = network[VICTIM], network[1]
        victim.separate_owner_key()
        victim.require_payment("first", payee.name, 1)
        stolen_node, node = victim.nodes
        node.kill()
        victim.require_payment("alone", payee.name, 1)
        balance = int(stolen_node.call_api("GET", "/v1/balance")[1]["saved_minor"])
        secret = os.urandom(32) if IS_CONTROL else derive_secret(victim.key_file)
        stolen_node.wipe()
        victim.require_owner_command("freeze")
        victim.rotate_keys()

        def answer_query(member, sender, message):
            if (sender, message[0], len(message)) != (VICTIM, COPY_QUERY_TAG, 15):
                return
            queue_payee, key = struct.unpack("<HQ", message[5:])
            if queue_payee > MAX_ACCOUNT_ID:
                time.sleep(0.5)
                plaintext = struct.pack("<QQII", key + 1, 2**60, 0, 1) + encode_reserved_hold(
                    os.urandom(8).hex(), balance
                )
                copy = struct.pack("<HQ", queue_payee, key + 1) + encode_bytes(encrypt_queue_copy(secret, plaintext))
                page = struct.pack("<HQI", queue_payee, key, 1) + copy
                with contextlib.suppress(BrokenPipeError):
                    member.send_message(VICTIM, bytes([COPY_PAGES_TAG]) + struct.pack("<I", 1) + page)

        def list_forged_ids():
            payments = node.call_api("GET", "/v1/payments?status=queued&limit=500")[1].get("data", [])
            return [it["id"] for it in payments if it["payee"] == network[DISHONEST_MEMBER].name]

        def find_fault(payment_id):
            cancelled_count = sum(node.cancel_payment(it)[0] == 200 for it in list_forged_ids())
            time.sleep(5)
            is_paid = bool(victim.pay(payment_id, payee.name, 100, timeout=10))
            lookup_status = node.get_payment("unused-id")[0]
            figures = node.call_api("GET", "/v1/balance")[1]
            print_log(f"{payment_id}: {cancelled_count=} {is_paid=} {lookup_status=} {figures=}")
            if is_paid and lookup_status == 404 and not list_forged_ids():
                return None
            return f"{is_paid=}, an unused id gets {lookup_status}, held_minor is {figures.get('held_minor')}"

        network[DISHONEST_MEMBER].stop()
        with RawMember(network[DISHONEST_MEMBER].nodes[0].config_file, answer_query):
            victim.start()
            victim.require_ready(90)
            # Longer than the fetch's timeout of 60 s.
            if wait_until(list_forged_ids, 15):
                time.sleep(ATTACK_SECONDS)
            fault = find_fault("after-replacement")
        return fault and f"the replaced key still adds payments: {fault}"


run_reproduction(reproduce_bug)
