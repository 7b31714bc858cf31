# fixed:
# fixed: --receipt-backup
"""The cancellation of a payment that was paid before a restore says only "the payment is refused".

docs/api.md defines `refused` as never paid, unless `refusal_reason` is `possible_duplicate`. The 409 and `kupari cancel`
omit that reason. `--control` leaves out the restore.
"""

from support.client_calls import *


def reproduce_bug():
    with create_cluster().disable_receipt_backup() as cluster:
        cluster.expects_lost_ids = True
        node = cluster.members[0][0]
        response = node.submit_payment("withdrawal", "ledger", 40000, process_after=format_time(time.time() + 4))
        require_value(response.status == 202, "the withdrawal is scheduled")
        backup_directory = create_backup(cluster, node)
        require_value(node.get_payment_status("withdrawal") == "queued", "the backup has it as queued")
        require_value(wait_until(lambda: node.get_payment_status("withdrawal") in PAID_STATUSES, 20), "it is paid")
        if not IS_CONTROL:
            restore_member(cluster, 0, backup_directory)
        print_log("lookup:", get_payment(node, "withdrawal"))
        result = run_client(cluster, [node], "cancel", "--id", "withdrawal")
        output = (result.stdout + result.stderr).strip()
        print_log("kupari cancel:", output)
        require_value(get_saved_balance(node) == DEPOSIT - 40000, "the money has left the account")
        if "refused" in output and "possible_duplicate" not in output and "may have" not in output:
            return f"400.00 was paid, and kupari cancel says {output!r}"


run_reproduction(reproduce_bug)
