# open:
"""A replaced node key must neither cause a rollback report, nor hold the firm's payments or revoke its tokens.

Dishonest member 6 of 7 has the node key of member 0. The owner replaces the key and restarts its node, whose disk is
intact. Member 6 answers the recovery with a batch that the old key has signed after the freeze, and with a log of
failed ids that leaves a gap. The batch causes a rollback report, which disables the guard against such a log.

--control: member 6 returns the same log, and no batch.
"""

import pathlib
import struct
import time

from stolen_key import *
from support.raw_member import RawMember
from support.replaced_key import MEMBER_SECRET_DOMAIN, derive_secret


def encode_log_with_gap(secret):
    """Returns a `FailureLog` of 1,000 entries that has only its last one."""
    log = struct.pack("<QQIQ", 1_000, 0, 1, 1_000)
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

        forged_log = encode_log_with_gap(derive_secret(pathlib.Path(get_node_key_file(node))))
        replace_node_key(cluster, key_file)
        locks, nonces = [] if IS_CONTROL else [sign_theft(stolen_key, headers, balance)], []

        def answer_query(member, sender, message):
            if (sender, message[0]) == (VICTIM, LOCK_QUERY_TAG):
                nonces.append(message[1:9])
                report = nonces[-1] + encode_list([]) + encode_list(locks) + b"\x01" + forged_log
                member.send_message(VICTIM, bytes([LOCK_REPORT_TAG]) + report)

        copy_view_to_thief(cluster)
        with RawMember(cluster.members[THIEF][0].config_file, answer_query):
            node.start()
            require_value(wait_until(lambda: nonces, 30), "the restarted node asks the thief for its locks")
            is_accepted = wait_until(lambda: node.submit_payment("new", f"member-{PAYEE}", 1, wait=5).status in (201, 202), 90)
            require_value(is_accepted, "member 0 accepts a payment with its new key")
        payment = node.submit_payment("new", f"member-{PAYEE}", 1, wait=5).body
        event_types = [event["type"] for event in require_value(node.read_feed(), "the feed is readable")]
        token_names = [token["name"] for token in node.call_api("GET", "/v1/tokens").body["data"]]
        violations = {
            "an intact member reports a rollback": "member.rolled_back" in event_types,
            "a new funded payment waits on a confirmation": payment.get("waiting_on") == "confirmation",
            "its replicated token is revoked": "erp" not in token_names,
        }
        return "; ".join(description for description, is_violated in violations.items() if is_violated)


run_reproduction(reproduce_fault)
