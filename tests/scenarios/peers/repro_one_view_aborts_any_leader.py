"""No message of one member may abort another member's node.

Dishonest member 3 of 4 sends each honest member one unrequested, unsigned `CutReply` of about 500 bytes. Its ledger view
has one light account, and claims 2^32 - 1 of them. It repeats that twice per second for 20 s. Each honest process that
exits is started again, as a supervisor would.

--control: the view claims one light account.
"""

from peer_messages import *
from support.prelude import IS_CONTROL, print_log, run_reproduction, submit_saved_payment

MEMBER_COUNT, ROUND_COUNT = 4, 40


def reproduce_fault():
    with RawCluster(MEMBER_COUNT, ["--block-interval", "1s"]) as cluster:
        submit_saved_payment(cluster.members[0][0], "before", "member-1", 1)
        view = encode_unsigned_view(1 if IS_CONTROL else 2**32 - 1)
        # No entries, no batches, and `Some(SignedView::Whole(view))`.
        message, exits = bytes([CUT_REPLY_TAG]) + bytes(8) + b"\x01\x00" + view, []
        for _ in range(ROUND_COUNT):
            cluster.send_messages(cluster.honest_members, message)
            exits += restart_exited_nodes(cluster.nodes, 0.4)
        print_log("exits by node:", {name: exits.count(name) for name in sorted(set(exits))})
        if not exits:
            submit_saved_payment(cluster.members[0][0], "after", "member-1", 1)
            return None
        for text in ("panicked", "with overflow"):
            print_log(*[line[:200] for _, line in cluster.list_log_lines(text)[:1]])
        return f"a message of {len(message)} bytes made {len(set(exits))} honest nodes abort, {len(exits)} times in all"


run_reproduction(reproduce_fault)
