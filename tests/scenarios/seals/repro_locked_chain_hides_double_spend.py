"""A payer that sends conflicting payments to both sides of a split must be slashed if the saved one paid a reachable honest member.

Members 5 and 6 of 7 are Byzantine. Each signs two payments at one index of one session. Partitioned member 4 endorses the one to itself,
and members 0 to 3 certify the one to member 0 and a skip above it, which the payer submits to the ledger. Member 5 lets both sides lock a
common batch first, and publishes every certificate. Member 6 publishes only the skip's certificate.
With --control, there is no common batch, and every certificate is published.
"""

from support.seals import *

AMOUNT, MAJORITY = 90_000, [0, 1, 2, 3]
TIMEOUT_SECONDS = 135  # The audit's second and last pass starts after 120 s.


def reproduce_fault():
    with ByzantineCluster(
        7, 2, ["--block-interval", "1s", "--deposit", "100000", "--settlement-interval", "9999h"]
    ) as cluster:
        heads = {payer: cluster.open_chain(payer) for payer in cluster.byzantine_members}
        cluster.send_command("set_endorsing", value=False)
        cluster.partition_members(MAJORITY, [4])
        time.sleep(1)
        for payer, head in heads.items():
            if payer == 5 and not IS_CONTROL:
                head = cluster.certify_batch(payer, head, [[6, 1]], cluster.honest_members)
                cluster.send_command("send_certificate", batch=head, recipients=MAJORITY)
            cluster.certify_batch(payer, head, [[4, AMOUNT]], [4])
            payment = cluster.certify_batch(payer, head, [[0, AMOUNT]], MAJORITY)
            cluster.send_command("send_remittances", batch=payment)
            if payer == 5 or IS_CONTROL:
                cluster.send_command("send_certificate", batch=payment, recipients=MAJORITY)
            skip = cluster.certify_batch(payer, payment, [], MAJORITY)
            cluster.send_command("send_certificate", batch=skip, recipients=MAJORITY)
            cluster.send_command("submit_checkpoint", sender=payer, batch=skip)
        require_value(
            wait_until(lambda: get_balance(cluster.members[0][0]).get("saved_minor") == str(100_000 + 2 * AMOUNT), 20),
            "member 0 has both payments",
        )
        cluster.partition_members()
        require_value(cluster.wait_until_ready(cluster.nodes, 30), "all honest nodes are ready after the split")

        def list_unslashed_payers():
            return [payer for payer in heads if cluster.get_account(payer)["status"] != "slashed"]

        if not wait_until(lambda: not list_unslashed_payers(), TIMEOUT_SECONDS, 0.5):
            return f"{TIMEOUT_SECONDS} s after the split, the double spenders {list_unslashed_payers()} are active and have their bonds"


run_reproduction(reproduce_fault)
