"""A payer that sends conflicting payments to both sides of a split must be slashed if the saved one paid a reachable honest member.

Byzantine member 6 of 7 signs two payments of its whole deposit at one index of one session. Member 5 endorses the one to itself, and is
cut off from the members and the ledger. Members 0 to 4 certify the one to member 0. The payer hides that certificate and requests a seal,
which executes the payment. Then the split ends. With --control, the payer publishes the certificate before it requests the seal.
"""

from support.seals import *

PAYER, DEPOSIT, MAJORITY = 6, 100_000, [0, 1, 2, 3, 4]
TIMEOUT_SECONDS = 135  # The audit's second and last pass starts after 120 s.


def reproduce_fault():
    cluster = ByzantineCluster(7, 1, ["--block-interval", "1s", "--deposit", str(DEPOSIT)])
    proxy = create_ledger_proxy(cluster, cluster.members[5])
    with cluster:
        head = cluster.open_chain(PAYER)
        cluster.send_command("set_endorsing", value=False)
        proxy.mode = "close"
        cluster.partition_members(MAJORITY, [5])
        time.sleep(1)
        cluster.certify_batch(PAYER, head, [[5, DEPOSIT]], [5])
        payment = cluster.certify_batch(PAYER, head, [[0, DEPOSIT]], MAJORITY)
        cluster.send_command("send_remittances", batch=payment)
        if IS_CONTROL:
            cluster.send_command("send_certificate", batch=payment, recipients=MAJORITY)
        cluster.send_command("request_seal", sender=PAYER)
        require_value(
            wait_until(lambda: cluster.send_command("get_account", member=PAYER)["reporter_count"] is None, 30),
            "the seal ends",
        )
        require_value(
            wait_until(lambda: list_events(cluster.members[0][0], "payment.received"), 20),
            "member 0 has payment.received",
        )
        wait_for_blocks(cluster, 2)
        require_value(cluster.get_account(PAYER)["status"] == "active", "the two headers have not met during the split")
        proxy.mode = "forward"
        cluster.partition_members()
        require_value(cluster.wait_until_ready(cluster.nodes, 30), "all honest nodes are ready after the split")
        if wait_until(lambda: cluster.get_account(PAYER)["status"] == "slashed", TIMEOUT_SECONDS, 0.5):
            return None
        for member in cluster.honest_members:
            result = cluster.run_command(
                "challenge", "--config", cluster.members[member][0].config_file, "--timeout", "10s"
            )
            print_log(f"kupari challenge of member {member}:", result.stdout.strip(), result.stderr.strip())
        account = cluster.get_account(PAYER)
        if account["status"] != "slashed":
            return f"{TIMEOUT_SECONDS} s after the split, the double spender is {account['status']} with a bond of {account['bond_minor']}"


run_reproduction(reproduce_fault)
