"""A reconciled range "holds and refuses nothing" once its payee has answered (docs/recovery.md, Lost disks).

Members 0 and 1 are both restored from backups that precede a payment between them. The operator of member 0
reconciles member 1 while that is still offline, and a new payment to member 1 is submitted. Member 1 then
answers without the id. `--control` reconciles after that answer instead.
"""

from support.operator_cluster import *


def reproduce_fault():
    options = ["--block-interval", "500ms", "--replicas", "1"]
    with Cluster(member_count=7, options=options).disable_receipt_backup() as cluster:
        cluster.expects_lost_ids = True
        payer, payee = cluster.members[0][0], cluster.members[1][0]
        backup_directories = [create_backup(cluster, node) for node in (payer, payee)]
        submit_saved_payment(payer, "forgotten", "member-1", 300)
        for node, backup_directory in zip((payer, payee), backup_directories):
            restore_node(cluster, node, backup_directory)
        start_member(cluster, 0)

        def reconcile_and_submit():
            require_value(
                payer.call_api("POST", "/v1/unrecovered/member-1/reconcile").status in range(200, 300),
                "reconcile succeeds",
            )
            require_value(
                payer.submit_payment("new", "member-1", 7).status in (201, 202), "the new payment is accepted"
            )

        if not IS_CONTROL:
            reconcile_and_submit()
        start_member(cluster, 1)
        has_answer = lambda: any(event["type"] == "payment.unrecovered_range" for event in payer.read_feed() or [])
        require_value(wait_until(has_answer, 100, 0.5), "member 1 answers within 100 s")
        if IS_CONTROL:
            reconcile_and_submit()
        wait_until(lambda: payer.get_payment_status("new") not in ("queued", "pending"), 15)
        payment = payer.call_api("GET", "/v1/payments/new").body
        if payment["status"] not in ("saved", "settled"):
            return (
                f"a payment submitted after the reconciliation is {payment['status']} ({payment.get('refusal_reason')})"
            )


run_reproduction(reproduce_fault)
