# fixed:
# fixed: --longer
# fixed: --restart
"""If two conflicting certificates exist, the members must find them, the ledger must halt, and every node must say so.

Members 2 and 3 of 4 are Byzantine. During a partition, member 3 pays its whole deposit to member 0 and to member 1, and each gets a certificate.
With --longer, the second branch starts with a skip, as that of a payer on an old disk does. With --restart, it does too, and both honest members
lose their leaders, and so their recent batches, before the partition ends. With --control, there is no second branch.
"""

from support.seals import *

PAYER, DEPOSIT, TIMEOUT_SECONDS = 3, 100_000, 15 if IS_CONTROL else 120


def reproduce_fault():
    is_restarted = "--restart" in sys.argv
    with ByzantineCluster(
        4, 1, ["--block-interval", "1s", "--replicas", "3", "--deposit", str(DEPOSIT), "--settlement-interval", "9999h"]
    ) as cluster:
        cluster.corrupt_last_honest_member()
        head = cluster.open_chain(PAYER)
        cluster.partition_members([0], [1])
        time.sleep(1)
        for payee in [0] if IS_CONTROL else [0, 1]:
            if payee == 1 and (is_restarted or "--longer" in sys.argv):
                head = cluster.certify_batch(PAYER, head, [], [payee])
                cluster.send_command("send_certificate", batch=head, recipients=[payee])
            payment = cluster.certify_batch(PAYER, head, [[payee, DEPOSIT]], [payee])
            cluster.send_command("send_remittances", batch=payment)
            cluster.send_command("send_certificate", batch=payment, recipients=[payee])
            require_value(
                wait_until(lambda: list_events(cluster.members[payee][0], "payment.received"), 30),
                f"member {payee} has payment.received",
            )
        if is_restarted:
            for member in cluster.honest_members:
                leader = cluster.find_leader(member)
                leader.kill()
                leader.start()
        cluster.partition_members()

        def list_stalls():
            return [node.get_status().get("settlement_stall") or "" for node in cluster.nodes]

        def is_reported():
            # Without the first pair of headers, nothing proves who is at fault.
            offenders = [] if is_restarted or IS_CONTROL else cluster.byzantine_members
            return all("conflicting certificates" in stall for stall in list_stalls()) and all(
                cluster.get_account(member)["status"] == "slashed" for member in offenders
            )

        has_report = bool(wait_until(is_reported, TIMEOUT_SECONDS, 0.5))
        statuses = [cluster.get_account(member)["status"] for member in range(4)]
        print_log("accounts:", statuses)
        if has_report == IS_CONTROL or statuses[:2] != ["active", "active"]:
            return f"the accounts are {statuses}, and the nodes' settlement_stall is {list_stalls()}"


run_reproduction(reproduce_fault)
