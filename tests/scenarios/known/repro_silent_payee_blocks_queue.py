"""After a rollback, payments to a payee that never answers can neither expire nor be cancelled, and fill the queue.

`--control` keeps the payee running.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster(member_count=7).disable_receipt_backup() as cluster:
        cluster.expects_lost_ids = True
        node, payee = cluster.nodes[:2]
        backup_directory = create_backup(cluster, node)
        submit_saved_payment(node, "forgotten", "member-1", 1)
        if not IS_CONTROL:
            payee.kill()
        restore_member(cluster, 0, backup_directory)
        time.sleep(2)
        node.submit_payment("new", "member-1", 500, expires_at=format_time(time.time() + 2))
        reconcile_status = node.call_api("POST", "/v1/unrecovered/member-1/reconcile").status
        confirm_status = node.call_api("POST", "/v1/payments/new/confirm").status
        time.sleep(6)
        cancel_status = cancel_payment(node, "new").status
        payment = get_payment(node, "new")
        print_log(
            f"reconcile={reconcile_status} confirm={confirm_status} cancel={cancel_status} status={payment['status']} waiting_on={payment.get('waiting_on')}"
        )
        for request_index in range(25):
            expires_at = format_time(time.time() + 5)
            rows = [
                {
                    "id": f"{request_index}-{index}",
                    "payee": "member-1",
                    "amount_minor": str(2 * DEPOSIT),
                    "expires_at": expires_at,
                }
                for index in range(10000)
            ]
            require_value(
                wait_until(lambda: node.call_api("POST", "/v1/payments/bulk", rows, 30).status // 100 == 2, 30, 1),
                "the bulk request succeeds",
            )
        time.sleep(6)
        wait_until(lambda: node.submit_payment("other", "member-2", 5, wait=2).status == 201, 25, 1)
        response = node.submit_payment("other", "member-2", 5)
        violations = []
        if payment["status"] == "queued":
            violations.append(
                f"a payment of 500 is queued after its expiry, reconcile, confirm and cancel ({cancel_status}), although only 1 is unexplained"
            )
        if response.status != 201:
            violations.append(f"a funded payment to another member gets {response.status} {response.body.get('code')}")
        return "; ".join(violations)


run_reproduction(reproduce_bug)
