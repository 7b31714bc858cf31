"""From the block that replaces a node key, its thief must not be able to spend the balance any more.

Dishonest member 6 of 7 has stolen the node key of member 0, and has not used it. The owner replaces the key and restarts its
node, as docs/membership.md says. Only then the thief signs a batch that pays it the whole balance, and returns that as its
lock when the restarted node asks. The node adopts the batch, and submits it to its own seal with the new key.

--control: member 6 reports no lock.
"""

import time

from stolen_key import *
from support.raw_member import RawMember
from support.seals import wait_for_blocks


def reproduce_fault():
    with RawCluster(MEMBER_COUNT, ["--replicas", "1", "--block-interval", "3s", "--settlement-interval", "9999h"]) as cluster:
        node, key_file = cluster.members[VICTIM][0], set_owner_key(cluster)
        stolen_key, opening_balance = MemberSigner(cluster, VICTIM), get_balance(cluster, VICTIM)
        submit_saved_payment(node, "first", f"member-{PAYEE}", FIRST_AMOUNT)
        balance = opening_balance - FIRST_AMOUNT
        # The payment stays unsettled, so the seal first needs the head, and takes one more block.
        time.sleep(1)
        headers = list_victim_headers(cluster)

        replace_node_key(cluster, key_file)
        locks, nonces = [] if IS_CONTROL else [sign_theft(stolen_key, headers, balance)], []

        def answer_query(member, sender, message):
            if (sender, message[0]) == (VICTIM, LOCK_QUERY_TAG):
                nonces.append(message[1:9])
                report = nonces[-1] + encode_list([]) + encode_list(locks) + b"\x00"
                member.send_message(VICTIM, bytes([LOCK_REPORT_TAG]) + report)

        copy_view_to_thief(cluster)
        with RawMember(cluster.members[THIEF][0].config_file, answer_query):
            node.start()
            require_value(wait_until(lambda: nonces, 30), "the restarted node asks the thief for its locks")
            wait_for_blocks(cluster, 12)
        print_log("the victim's events:", [event["type"] for event in node.read_feed() or []])
        balances = [get_balance(cluster, member) for member in (VICTIM, THIEF)]
        print_log(f"settled balances of the victim and the thief: {balances}, from {[balance, opening_balance]}")
        if balances[0] >= balance:
            return None
        return f"a batch that the frozen key signed after the freeze has moved {balance - balances[0]} minor units to the thief"


run_reproduction(reproduce_fault)
