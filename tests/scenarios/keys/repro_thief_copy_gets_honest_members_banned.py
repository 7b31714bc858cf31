# fixed:
# fixed: --kept-data
# fixed: --kept-data --no-operator
"""One message from a thief of a node key keeps the firm from paying after the runbook's freeze and replacement.

The thief stores a log of failed ids with a random tag at the other members. The firm freezes the key, rebuilds its
machine and replaces the key. Its node then bans every honest member that returns that copy, and never recovers.
--control has the thief connect without sending. --kept-data keeps the node's disk.
The thief has overwritten the firm's failed ids, so an operator may have to reconcile before it pays. --no-operator forbids that.
"""

import shutil
import sys
import time

from support.founded_network import IS_CONTROL, Network, print_log, require_value, run_reproduction, wait_until
from support.raw_member import RawMember, encode_failure_log

FAILED_IDS_TAG, FAILED_IDS_ACK_TAG = 26, 32
HAS_DATA = "--kept-data" in sys.argv
RECOVERY_TIMEOUT = 40


def get_member_status(node):
    return node.get_status().get("member_status") or {}


def reproduce_bug():
    with Network() as network:
        firm, node = network[0], network[0].nodes[0]
        firm.separate_owner_key()
        firm.require_payment("first", "m1", 1)
        node.stop()
        with RawMember(node.config_file) as thief:
            message = bytes([FAILED_IDS_TAG]) + encode_failure_log(list(range(1, 101))) + b"\x01"

            def send_copies():
                for recipient in () if IS_CONTROL else (1, 2, 3):
                    thief.send_message(recipient, message)
                senders = {sender for sender, it in list(thief.received) if IS_CONTROL or it[0] == FAILED_IDS_ACK_TAG}
                return len(senders) == 3

            require_value(wait_until(send_copies, 20, 1), "the other members answer the thief")
        firm.require_owner_command("freeze")
        if not HAS_DATA:
            node.wipe()
        key_file = network.directory / "new.key"
        network.generate_key(key_file)
        firm.require_owner_command("rotate-keys", "--new-key-file", key_file)
        shutil.copy(key_file, node.directory / "member.key")
        node.start()
        start_time = time.monotonic()

        def get_remaining_time():
            return start_time + RECOVERY_TIMEOUT - time.monotonic()

        wait_until(
            lambda: (status := get_member_status(node)).get("accepting") or status.get("failed_ids_lost"),
            get_remaining_time(),
        )
        if get_member_status(node).get("failed_ids_lost"):
            if IS_CONTROL:
                return "the firm holds its payments, although the thief has not overwritten its failed ids"
            if "--no-operator" in sys.argv:
                return "the firm holds its payments, although its own disk has every failed id"
            wait_until(lambda: node.call_api("POST", "/v1/unrecovered/m0/reconcile")[0] == 202, get_remaining_time())
        is_paid = get_remaining_time() > 0 and firm.pay("second", "m1", 1, timeout=get_remaining_time())
        if is_paid:
            if not wait_until(lambda: node.cancel_payment("invoice")[0] == 404, 30):
                return "the firm cannot replace the thief's copies, so its cancellation gets no answer"
            is_paid = firm.pay("third", "m1", 1, timeout=RECOVERY_TIMEOUT)
        bans = [line for line in node.log_file.read_text().splitlines() if "invalid tag" in line]
        print_log(f"after {time.monotonic() - start_time:.0f} s:", node.get_status().get("waiting_on"), *bans)
        if bans:
            return f"the firm has banned honest members {len(bans)} times, and {'pays' if is_paid else 'cannot pay'}"
        require_value(is_paid, "the firm pays with its new key")
        return None


run_reproduction(reproduce_bug)
