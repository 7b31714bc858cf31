"""Fewer than a third of the members must not stop the others' payments while one honest member cannot reach the ledger.

Member 0 of 31 loses its route to the ledger. The ten Byzantine members endorse nothing, and one of them keeps submitting one valid skip
that names a block which member 0 has not seen. With --control, the skip names no block.
"""

from support.seals import *

MEMBER_COUNT = 31
# Payers get through while member 0 is among the next aggregators, so the test may need one rotation of all 31.
DURATION_SECONDS, TIMEOUT_SECONDS = 100 if IS_CONTROL else 310, 60


def reproduce_fault():
    cluster = ByzantineCluster(MEMBER_COUNT, (MEMBER_COUNT - 1) // 3, ["--block-interval", "1s", "--replicas", "1"])
    proxy = create_ledger_proxy(cluster, cluster.members[0])
    with cluster:
        payer, nodes = MEMBER_COUNT - 1, cluster.nodes[1:4]
        head = cluster.open_chain(payer)
        cluster.send_command("set_endorsing", value=False)
        proxy.mode = "close"
        wait_for_blocks(cluster, 3)
        require_value(wait_for_payments(nodes, "before", 20), "the honest members pay while member 0 lacks the ledger")
        skip = cluster.send_command(
            "sign_batch",
            payer=payer,
            batch=head,
            payments=[],
            block_height=0 if IS_CONTROL else cluster.get_height() - 1,
        )
        cluster.send_command("start_submitting_batch", batch=skip, recipients=cluster.honest_members, interval_ms=20)
        time.sleep(1)
        if payment_id := find_stalled_payment(nodes, DURATION_SECONDS, TIMEOUT_SECONDS):
            description = f"after {TIMEOUT_SECONDS} s, {payment_id} of three honest payers is {list_payment_statuses(nodes, payment_id)}"
            proxy.mode = "forward"
            print_log("saved after member 0 reached the ledger:", bool(wait_for_payments(nodes, payment_id, 20)))
            return description


run_reproduction(reproduce_fault)
