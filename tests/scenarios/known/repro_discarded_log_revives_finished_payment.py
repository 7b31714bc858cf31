# fixed:
# fixed: --reconciled
# fixed: --reconciled --scheduled-withdrawal
# fixed: --receipt-backup
"""The queue of a discarded log must not revive a payment that was paid or cancelled after that log ended.

A member's only node queues four payments and is copied. It then cancels one and pays two, of which one is a withdrawal, whose id no payee
returns. The copy starts without its history and its index, and a client confirms every id. With `--reconciled`, the copy is a pair's
follower, which returns only after its sibling has lost its disk and an operator has reconciled the withdrawal.
With `--scheduled-withdrawal` too, the unfinished payment is to that reconciled payee. The member cannot tell it from the
paid withdrawal, so it must refuse both as possible duplicates.
"""

from support.operator_commands import run_node_command
from support.storage import *

AMOUNT = DEPOSIT + 1
PAYEES = {"cancelled": "member-2", "paid": "member-2", "withdrawal": "ledger", "scheduled": "member-2"}
if "--scheduled-withdrawal" in sys.argv and not IS_CONTROL:
    PAYEES["scheduled"] = "ledger"
IS_RECONCILED = "--reconciled" in sys.argv


def reproduce_bug() -> str | None:
    with create_cluster(replica_count=2 if IS_RECONCILED else 1).disable_receipt_backup() as cluster:
        cluster.expects_lost_ids = True
        node, payee = cluster.members[0][-1], cluster.members[2][0]
        # Fewer requests may cause only one snapshot, and the previous log then recreates the history.
        fill_history(node, 18)
        for payment_id, payee_name in PAYEES.items():
            fields = {"process_after": format_time(time.time() + 3600)} if payment_id == "scheduled" else {}
            require_value(
                wait_until(lambda: node.submit_payment(payment_id, payee_name, AMOUNT, **fields).status == 202, 30),
                f"{payment_id} is queued",
            )
        require_value(cluster.wait_until_ready(cluster.members[0], 60), "every node has the queue")
        node.kill()
        copy_directory = os.path.join(cluster.root_directory, "copy")
        shutil.copytree(node.data_directory, copy_directory, ignore=shutil.ignore_patterns("history", "index"))
        start_member(cluster, 0)
        require_value(wait_until(lambda: cancel_payment(node, "cancelled").status == 200, 30), "one is cancelled")
        require_value(cluster.submit_deposit(0, 6 * AMOUNT, "funds"), "the deposit succeeds")
        for payment_id in ("paid", "withdrawal"):
            require_value(wait_until(lambda: node.get_payment_status(payment_id) in PAID_STATUSES, 30), "it is paid")
        expected_balance = get_saved_balance(node)

        if IS_RECONCILED:
            kill_member(cluster, 0)
            for replica in cluster.members[0]:
                replica.replace_disk()
            start_member(cluster, 0)
            result = run_node_command(cluster, node, "reconcile", "--payee", "ledger", "--yes")
            require_value(result.returncode == 0, f"reconcile: {result.stderr}")
        node.replace_disk(copy_directory, is_volume_snapshot=False)
        start_member(cluster, 0)
        timeout = 10 if PAYEES["scheduled"] == "ledger" else 30
        is_refused = PAYEES["scheduled"] == "ledger"
        field, value = ("refusal_reason", "possible_duplicate") if is_refused else ("waiting_on", "confirmation")
        if not wait_until(lambda: get_payment(node, "scheduled").get(field) == value, timeout):
            return f"the unfinished payment is {get_payment(node, 'scheduled')}"

        for payment_id in PAYEES:
            node.call_api("POST", f"/v1/payments/{payment_id}/confirm", timeout=15)

        def list_statuses() -> list[str]:
            statuses = [node.get_payment_status(payment_id) for payment_id in PAYEES]
            return ["saved" if status in PAID_STATUSES else status for status in statuses]

        # While the withdrawal's id is forgotten, an unknown id gets 503.
        has_copies = "--receipt-backup" in sys.argv
        expected = [
            "not_found" if IS_RECONCILED or has_copies else "not_ready",
            "saved",
            "saved" if has_copies else "refused",
            "refused" if is_refused else "queued",
        ]
        if not wait_until(lambda: list_statuses() == expected, 30):
            return f"{list(PAYEES)} are {list_statuses()}, expected {expected}"
        retry = node.submit_payment("cancelled", "member-2", AMOUNT, wait=15).body
        if retry.get("status") not in ("cancelled", "refused"):
            return f"a retry of the cancelled payment got {retry}"
        if (list_received_ids(payee), get_saved_balance(node)) != (["paid"], expected_balance):
            return f"the payee has {list_received_ids(payee)}, and the payer {get_saved_balance(node)} of {expected_balance}"
        return None


run_reproduction(reproduce_bug)
