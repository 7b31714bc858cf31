"""A double spender must be slashed even if it has many later locks released before the two halves meet.

Members 5 and 6 of 7 are Byzantine. Member 5 has members 0 and 1 lock two payments at one index, and replaces both with a skip. While
member 1 is partitioned, it has member 0 release more locks than the state holds. With --control, it releases only one window of them.
"""

from support.seals import *

PAYER, ACCOMPLICE, MAJORITY, WINDOW_LENGTH = 5, 6, [0, 2, 3, 4], 16
WINDOW_COUNT = 1 if IS_CONTROL else 18  # The state holds 256 headers of one payer.
TIMEOUT_SECONDS = 135  # The audit's second and last pass starts after 120 s.


def reproduce_fault():
    options = ["--block-interval", "1s", "--replicas", "1", "--settlement-interval", "9999h"]
    with ByzantineCluster(7, 2, options) as cluster:
        head = cluster.open_chain(PAYER)
        cluster.send_command("set_endorsing", value=False)
        cluster.partition_members(MAJORITY, [1])

        def is_partitioned():
            return cluster.members[1][0].get_status()["member_status"]["connected_member_count"] <= 3

        require_value(wait_until(is_partitioned, 30), "member 1 is partitioned")
        skip = cluster.certify_batch(PAYER, head, [], [2, 3, 4])
        cluster.certify_batch(PAYER, head, [[ACCOMPLICE, 1]], [0])
        cluster.certify_batch(PAYER, head, [[ACCOMPLICE, 2]], [1])
        cluster.send_command("send_certificate", batch=skip, recipients=MAJORITY)
        # Member 0 locks no payment until the chain has used the sequence number of its released lock.
        head = cluster.certify_batch(PAYER, skip, [[ACCOMPLICE, 1]], [2, 3, 4])
        cluster.send_command("send_certificate", batch=head, recipients=MAJORITY)
        for _ in range(WINDOW_COUNT):
            for _ in range(WINDOW_LENGTH):
                head = cluster.certify_batch(PAYER, head, [[ACCOMPLICE, 1]], [0, 2, 3])
            cluster.send_command("send_certificate", batch=head, recipients=MAJORITY)

        def is_slashed():
            return cluster.get_account(PAYER)["status"] == "slashed"

        require_value(not is_slashed(), "the two payments have not met during the partition")
        cluster.partition_members()
        if not wait_until(is_slashed, TIMEOUT_SECONDS, 0.5):
            return f"{TIMEOUT_SECONDS} s after the partition, the double spender is active and has its bond"


run_reproduction(reproduce_fault)
