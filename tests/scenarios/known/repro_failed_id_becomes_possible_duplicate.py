# fixed:
# fixed: --receipt-backup
"""After a rollback, a retry of a cancelled or expired id is refused as `possible_duplicate`, although it must get the same failure.

Member 0 saves a withdrawal of 100, fails two withdrawals of 7, and loses its disk. The retries fit the unrecovered sum of 100.
`--control` omits the saved withdrawal.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster().disable_receipt_backup() as cluster:
        cluster.expects_lost_ids = True
        node = cluster.members[0][0]
        submit_saved_payment(node, "earlier", "member-1", 1)
        if not IS_CONTROL:
            submit_saved_payment(node, "withdrawal", "ledger", 100)
        node.submit_payment("expired", "ledger", 7, wait=3, expires_at=format_time(0))
        node.submit_payment("cancelled", "ledger", 7, process_after=(due_time := format_time(time.time() + 3)))
        require_value(node.call_api("POST", "/v1/payments/cancelled/cancel").status == 200, "the cancellation gets 200")
        fields_by_id = {"expired": {"expires_at": format_time(0)}, "cancelled": {"process_after": due_time}}
        for payment_id in fields_by_id:
            require_value(node.get_payment_status(payment_id) == payment_id, f"the status is {payment_id}")
        kill_member(cluster, 0)
        node.replace_disk()
        start_member(cluster, 0)

        def retry_payment(payment_id):
            """Returns the `refusal_reason` or final status of `payment_id`, or None if it is unfinished."""
            body = node.submit_payment(payment_id, "ledger", 7, wait=2, **fields_by_id[payment_id]).body
            if body.get("status") in (*PAID_STATUSES, "expired", "cancelled", "refused"):
                return body.get("refusal_reason") or body["status"]

        def retry_payments():
            return {
                payment_id: require_value(wait_until(lambda: retry_payment(payment_id), 20), "the retry is final")
                for payment_id in fields_by_id
            }

        outcomes = retry_payments()
        options = ["--directory", os.path.join(cluster.root_directory, "net"), "--member", "0"]
        result = cluster.run_command("reconcile", *options, "--payee", "ledger", "--yes")
        print_log(f"reconcile exits {result.returncode}; outcomes afterwards: {retry_payments()}")
        if any(payment_id != outcome for payment_id, outcome in outcomes.items()):
            return f"the failures change after the rollback: {outcomes}"


run_reproduction(reproduce_bug)
