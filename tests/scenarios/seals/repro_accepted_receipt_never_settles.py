"""A payment whose receipt the payee's node has verified and accepted must settle.

Byzantine member 3 pays member 0 with a hidden certificate, closes and forks, so the ledger reserves the amount. Member 0 imports the
receipt during a partition of 3 s. With --control, there is no partition.
"""

from support.seals import *

PAYER, DEPOSIT, AMOUNT, TIMEOUT_SECONDS = 3, 100_000, 90_000, 90


def reproduce_fault():
    options = ["--block-interval", "1s", "--deposit", str(DEPOSIT), "--settlement-interval", "5s"]
    with ByzantineCluster(4, 1, options) as cluster:
        payee = cluster.members[0][0]
        head = cluster.open_chain(PAYER)
        cluster.send_command("set_endorsing", value=False)
        # The payee locks a conflicting skip, so that the honest members cannot certify the payment themselves.
        cluster.certify_batch(PAYER, head, [], [0])
        payment = cluster.certify_batch(PAYER, head, [[0, AMOUNT]], [1, 2])
        receipt = cluster.send_command("export_receipt", batch=payment, payee=0)
        verify_receipt(cluster, receipt)
        cluster.send_command("close_account", sender=PAYER)
        cluster.send_command(
            "submit_locks",
            sender=PAYER,
            locks=[cluster.send_command("sign_batch", payer=PAYER, batch=head, payments=[[1, 1]])],
        )
        require_value(
            wait_until(lambda: cluster.send_command("get_account", member=PAYER)["reporter_count"] is None, 30),
            "the seal ends",
        )
        require_value(cluster.get_account(PAYER)["reserved_minor"] == str(AMOUNT), "the ledger has reserved the amount")
        if not IS_CONTROL:
            cluster.partition_members([0], [1, 2])
        time.sleep(1.5)
        response = import_receipt(payee, receipt)
        time.sleep(1.5)
        cluster.partition_members()
        require_value(cluster.wait_until_ready(cluster.nodes, 30), "all honest nodes are ready")
        require_value(response.status == 202 or import_receipt(payee, receipt).status == 202, "the import is accepted")
        if wait_until(lambda: int(cluster.get_account(0)["settled_minor"]) == DEPOSIT + AMOUNT, TIMEOUT_SECONDS, 0.5):
            return None
        result = cluster.run_command("settle", "--config", payee.config_file, "--timeout", "10s")
        print_log(
            "kupari settle --config:",
            result.returncode,
            result.stdout.strip(),
            "warnings:",
            payee.get_status().get("warnings"),
        )
        return f"{TIMEOUT_SECONDS} s after the import got 202, the payee has {cluster.get_account(0)['settled_minor']} instead of {DEPOSIT + AMOUNT}"


run_reproduction(reproduce_fault)
