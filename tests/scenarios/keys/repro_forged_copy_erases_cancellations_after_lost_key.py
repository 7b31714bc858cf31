# fixed:
"""One dishonest member makes a firm that has once used --old-key-lost pay an id that it has cancelled with its new key.

m0 replaces a lost key, cancels an id, and then loses its disk. m3 answers the lock query first, with two copies of m0's
failed ids that have random tags. m0 takes both, ignores the honest copies, reports no gap, and pays the id.
--control has m3 send the same reports without copies. --kept-key replaces the key without --old-key-lost.
"""

import shutil
import signal
import struct
import sys
import threading
import time

from support.cluster import stop_process
from support.founded_network import IS_CONTROL, Network, print_log, require_value, run_reproduction, wait_until
from support.raw_member import RawMember, encode_failure_log

LOCK_QUERY_TAG, LOCK_REPORT_TAG = 10, 11
HAS_OLD_KEY = "--kept-key" in sys.argv


def reproduce_bug():
    is_answered = threading.Event()

    def answer_lock_query(member, sender, message):
        if sender != 0 or message[0] != LOCK_QUERY_TAG or is_answered.is_set():
            return
        fingerprints = list(range(1, 101))
        # A head that does not exist keeps each report pending, so the next one is read too.
        prefix = bytes([LOCK_REPORT_TAG]) + message[1:9] + struct.pack("<IHQI", 1, 3, 10**6, 0)
        for copy in (encode_failure_log(fingerprints[:99]), encode_failure_log(fingerprints, 99)):
            member.send_message(0, prefix + (b"\x00" if IS_CONTROL else b"\x01" + copy))
            time.sleep(0.3)
        is_answered.set()

    with Network() as network:
        firm, node = network[0], network[0].nodes[0]
        firm.separate_owner_key()
        node.stop()
        key_file = network.directory / "new.key"
        network.generate_key(key_file)
        if not HAS_OLD_KEY:
            (node.directory / "member.key").unlink()
        options = [] if HAS_OLD_KEY else ["--old-key-lost"]
        firm.require_owner_command("rotate-keys", "--new-key-file", key_file, *options)
        shutil.copy(key_file, node.directory / "member.key")
        node.start()
        firm.require_payment("first", "m1", 1, timeout=90)
        require_value(network.wait_for_committee(network.firms), "the handover ends")
        require_value(wait_until(lambda: node.cancel_payment("invoice")[0] == 404, 20), "the id is cancelled")
        time.sleep(2)

        print_log("the id is cancelled")
        node.wipe()
        network[3].stop()
        honest_nodes = [network[1].nodes[0], network[2].nodes[0]]
        with RawMember(network[3].nodes[0].config_file, answer_lock_query):
            # The pause only makes certain that m3 answers first.
            for honest_node in honest_nodes:
                stop_process(honest_node.process)
            node.start()
            require_value(is_answered.wait(30), "m3 gets the lock query")
            time.sleep(0.5)
            for honest_node in honest_nodes:
                honest_node.process.send_signal(signal.SIGCONT)
        network[3].start()
        require_value(firm.pay("second", "m1", 1, timeout=60), "m0 pays after its recovery")
        status, body = node.submit_payment("invoice", "m1", 700)
        print_log("the delayed submission:", status, body)
        require_value(status in (200, 201, 202), "the submission gets an answer")
        return "the cancelled id was paid" if status == 201 else None


run_reproduction(reproduce_bug)
