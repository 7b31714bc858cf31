# fixed:
# fixed: --cancellation
"""A replaced node key must neither cause a rollback report, nor hold the firm's payments or revoke its tokens.

Dishonest member 6 of 7 has the node key of member 0. The owner replaces the key and restarts its node, whose disk is
intact. Member 6 answers the recovery with a batch that the old key has signed after the freeze, and with a log of
failed ids that leaves a gap. A rollback report for that batch would make the gap plausible.

--cancellation: member 6 returns no batch, and a log that cancels the id of the firm's next payment.
--control: member 6 returns the same log, and no batch.
"""

import pathlib
import struct
import sys
import time

from stolen_key import *
from support.raw_member import RawMember
from support.replaced_key import MEMBER_SECRET_DOMAIN, derive_secret

ANSWER_STATUSES = (200, 201, 202, 409, 422)
CANCELLATION_CODE, FORGES_CANCELLATION = 254, "--cancellation" in sys.argv


def encode_forged_log(secret):
    """Returns a `FailureLog` that cancels the id `new`, or else one of 1,000 entries that has only its last one."""
    offset, factor = struct.unpack_from("<QQ", compute_digest(MEMBER_SECRET_DOMAIN, secret + struct.pack("<I", 3) + b"new"))
    entry = (factor * CANCELLATION_CODE + offset) % 2**64
    log = struct.pack("<QQIQ", *((1, entry, 1, entry) if FORGES_CANCELLATION else (1_000, 0, 1, 1_000)))
    return log + compute_digest(MEMBER_SECRET_DOMAIN, secret + b"\xff" * 4 + log)


def reproduce_fault():
    with RawCluster(MEMBER_COUNT, ["--replicas", "1", "--block-interval", "3s", "--settlement-interval", "9999h"]) as cluster:
        node, key_file = cluster.members[VICTIM][0], set_owner_key(cluster)
        stolen_key, opening_balance = MemberSigner(cluster, VICTIM), get_balance(cluster, VICTIM)
        response = node.call_api("POST", "/v1/tokens", {"name": "erp", "permissions": ["read", "pay"]})
        require_value(response.status == 201, f"the token is created, got {response.body}")
        submit_saved_payment(node, "first", f"member-{PAYEE}", FIRST_AMOUNT)
        balance = opening_balance - FIRST_AMOUNT
        # The payment stays unsettled, so the seal first needs the head, and takes one more block.
        time.sleep(1)
        headers = list_victim_headers(cluster)

        forged_log = encode_forged_log(derive_secret(pathlib.Path(get_node_key_file(node))))
        replace_node_key(cluster, key_file)
        locks, nonces = [] if IS_CONTROL or FORGES_CANCELLATION else [sign_theft(stolen_key, headers, balance)], []

        def answer_query(member, sender, message):
            if (sender, message[0]) == (VICTIM, LOCK_QUERY_TAG):
                nonces.append(message[1:9])
                report = nonces[-1] + encode_list([]) + encode_list(locks) + b"\x01" + forged_log
                member.send_message(VICTIM, bytes([LOCK_REPORT_TAG]) + report)

        def submit_new_payment():
            response = node.submit_payment("new", f"member-{PAYEE}", 1, wait=5)
            return response.status in ANSWER_STATUSES and response

        copy_view_to_thief(cluster)
        with RawMember(cluster.members[THIEF][0].config_file, answer_query):
            node.start()
            require_value(wait_until(lambda: nonces, 30), "the restarted node asks the thief for its locks")
            require_value(wait_until(submit_new_payment, 90), "member 0 answers a submission with its new key")
        payment = require_value(wait_until(submit_new_payment, 30), "member 0 answers the repeat").body
        event_types = [event["type"] for event in require_value(node.read_feed(), "the feed is readable")]
        token_names = [token["name"] for token in node.call_api("GET", "/v1/tokens").body["data"]]
        violations = {
            "an intact member reports a rollback": "member.rolled_back" in event_types,
            "a new funded payment waits on a confirmation": payment.get("waiting_on") == "confirmation",
            f"a new id is not accepted: {payment}": payment.get("status") not in ("queued", "pending", *PAID_STATUSES),
            "its replicated token is revoked": "erp" not in token_names,
        }
        return "; ".join(description for description, is_violated in violations.items() if is_violated)


run_reproduction(reproduce_fault)
