"""Once a stolen node key is replaced, its thief must not be able to stop the firm's payments.

The node key of m0 is stolen, frozen and replaced, as the runbook says. Its disk stays intact. Dishonest member m3 has the old key.
Whenever m0 sends it a failed id, m3 returns a log that is far ahead, with a tag under the old key's secret. m0 takes that as lost
cancellations, and holds every payment. An operator reconciles that twice.

--control: the tag is under a random secret.
"""

import os
import struct
import time

from support.founded_network import IS_CONTROL, Network, print_log, require_value, run_reproduction
from support.ledger_transactions import compute_digest
from support.raw_member import RawMember
from support.replaced_key import MEMBER_SECRET_DOMAIN, replace_stolen_key

FAILED_IDS_ACK_TAG, SIGNED_FAILED_IDS_TAG, ROUND_COUNT = 32, 112, 2


def encode_forged_ack(secret, count):
    """Returns a `FailedIdsAck` whose copy ends at `count`, and has only its last entry."""
    log = struct.pack("<QQIQ", count, 0, 1, count)
    tag = compute_digest(MEMBER_SECRET_DOMAIN, secret + b"\xff" * 4 + log)
    return struct.pack("<BQQB", FAILED_IDS_ACK_TAG, count, 0, 1) + log + tag


def reproduce_bug():
    with Network(node_counts=(1,) * 5) as network:
        firm, node, held_count = network[0], network[0].nodes[0], 0
        secret = replace_stolen_key(firm)
        secret = os.urandom(32) if IS_CONTROL else secret

        def return_forged_log(member, sender, message):
            if (sender, message[0]) == (0, SIGNED_FAILED_IDS_TAG):
                member.send_message(0, encode_forged_ack(secret, struct.unpack_from("<Q", message, 1)[0] + 1_000))

        network[3].stop()
        with RawMember(network[3].nodes[0].config_file, return_forged_log):
            time.sleep(2)
            firm.require_payment("before", "m1", 1)
            print_log("a cancellation:", node.cancel_payment("unused")[0])
            for number in range(ROUND_COUNT):
                time.sleep(5)
                payment = node.submit_payment(f"invoice-{number}", "m1", 1, wait=5)[1]
                print_log({key: payment.get(key) for key in ("id", "status", "waiting_on", "code")})
                held_count += payment.get("waiting_on") == "confirmation"
                status, _ = node.call_api("POST", "/v1/unrecovered/m0/reconcile", {})
                print_log("reconcile:", status)
            require_value(node.is_running(), "m0 runs")
        return (
            f"{held_count} of {ROUND_COUNT} funded payments were held, also after reconciliations"
            if held_count
            else None
        )


run_reproduction(reproduce_bug)
