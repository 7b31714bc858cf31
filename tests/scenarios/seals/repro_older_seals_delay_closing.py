"""With all honest members running, the seal of a small lock must take three blocks, whatever f members submit.

20 of 61 members are Byzantine. Each has the honest members lock 65,536 of its payments, and requests a seal. They
also fill the checkpoint lane. Then member 0 closes with one pending payment. With --control, they only fill the lane.
"""

from support.seals import *

MEMBER_COUNT = int(get_argument("--members", 61))
BYZANTINE_COUNT, DEPOSIT, BATCH_PAYMENT_COUNT = (MEMBER_COUNT - 1) // 3, 10**13, 32768
MAX_BLOCK_COUNT = 3 + 10  # The documented duration, and the documented inclusion bound of a checkpoint as a margin.


def reproduce_fault():
    with ByzantineCluster(
        MEMBER_COUNT, BYZANTINE_COUNT, ["--block-interval", "1s", "--replicas", "1", "--deposit", str(DEPOSIT)]
    ) as cluster:
        closer = cluster.members[0][0]
        # Without member 1 the others are no quorum, so they neither finish nor spread a lock before it is in place.
        cluster.send_command("set_endorsing", value=False)
        cluster.partition_members([1], [member for member in cluster.honest_members if member != 1])
        heads = {member: cluster.open_chain(member, is_legacy=True) for member in cluster.byzantine_members}
        for member, head in {} if IS_CONTROL else heads.items():
            # Member 1 locks a conflicting skip, so that the honest members cannot certify the batches themselves.
            cluster.certify_batch(member, head, [], [1])
            payee = cluster.byzantine_members[member == cluster.byzantine_members[0]]
            for _ in range(2):
                payments = [[payee, DEPOSIT // 2 - BATCH_PAYMENT_COUNT]] + [[payee, 1]] * (BATCH_PAYMENT_COUNT - 1)
                head = cluster.certify_batch(
                    member, head, payments, [endorser for endorser in cluster.honest_members if endorser != 1]
                )
        cluster.partition_members()
        require_value(cluster.wait_until_ready(cluster.nodes, 60), "member 1 is connected again")
        print_log("the locks are in place")
        with run_script(cluster, cluster.byzantine_members, {"fill_checkpoint_lane": {}}, "--ledger-only") as spammer:
            cluster.wait_for_next_block()
            for member in [] if IS_CONTROL else cluster.byzantine_members:
                cluster.send_command("request_seal", sender=member, wait=False)
            wait_for_blocks(cluster, 4)
            cluster.partition_members([0], cluster.honest_members[1:])
            time.sleep(0.5)
            closer.submit_payment("last", "member-2", 100)
            require_value(
                wait_until(lambda: closer.get_payment_status("last") == "pending", 10), "the payment is pending"
            )
            close_account(cluster, 0)
            start_height = cluster.get_account(0)["closing_height"] - 20160
            cluster.partition_members()
            wait_until(
                lambda: cluster.get_account(0)["status"] == "closed", int(os.environ.get("TIMEOUT_SECONDS", 90)), 0.5
            )
            account = cluster.get_account(0)
            require_value(
                spammer.poll() is None and all(node.process.poll() is None for node in cluster.nodes),
                "every process is running",
            )
        block_count = (
            (account["closing_height"] if account["status"] == "closed" else cluster.get_height()) - start_height + 1
        )
        slashed_count = sum(cluster.get_account(member)["status"] == "slashed" for member in cluster.byzantine_members)
        print_log(
            f"member 0 is {account['status']} after {block_count} blocks; its payment is {closer.get_payment_status('last')}; {slashed_count} members are slashed"
        )
        if block_count > MAX_BLOCK_COUNT:
            return f"member 0 was {account['status']} after {block_count} blocks instead of 3, with all {len(cluster.nodes)} honest members running"


run_reproduction(reproduce_fault)
