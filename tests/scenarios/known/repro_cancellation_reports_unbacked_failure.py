"""A cancellation reports a payment as expired without a backup, and the id is paid after the loss of every disk.

docs/recovery.md: "A failure that a cancellation or a submission has reported therefore holds".
The member has no quorum when the payment expires. `--control` cancels the payment before its expiry.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster(replica_count=2) as cluster:
        node = require_value(cluster.find_leader(0), "member 0 has a leader")
        submit_saved_payment(node, "earlier", "member-1", 1)
        cluster.partition_members([0], [1, 2, 3])
        is_isolated = lambda: get_member_status(node).get("connected_member_count") == 1
        require_value(wait_until(is_isolated, 30), "member 0 is cut off")
        # The batch of this payment stays pending, so the next payment stays queued.
        node.submit_payment("pending", "member-1", 1)
        require_value(wait_until(lambda: node.get_payment_status("pending") == "pending", 20), "a batch is pending")
        expires_at = format_time(time.time() + (3600 if IS_CONTROL else 4))
        require_value(node.submit_payment("invoice", "member-1", 7, expires_at=expires_at).status == 202, "accepted")
        if not IS_CONTROL:
            # Without a quorum, a lookup withholds the expiry.
            has_failed = lambda body: body.get("status") == "expired" or "back up the failure" in body.get("detail", "")
            has_expired = lambda: has_failed(node.call_api("GET", "/v1/payments/invoice").body)
            require_value(wait_until(has_expired, 30), "it expires")
        answer = cancel_payment(node, "invoice")
        print_log("cancellation:", answer.status, answer.body.get("detail"))
        if answer.status == 503:
            cluster.partition_members()
            require_value(
                wait_until(lambda: cancel_payment(node, "invoice").status in (200, 409), 60), "it is answered"
            )
        kill_member(cluster, 0)
        for sibling in cluster.members[0]:
            sibling.replace_disk()
        cluster.partition_members()
        start_member(cluster, 0)

        def repeat_submission():
            status = node.submit_payment("invoice", "member-1", 7, wait=5).body.get("status")
            return status in (*PAID_STATUSES, "expired", "cancelled") and status

        if require_value(wait_until(repeat_submission, 60), "the submission finishes") in PAID_STATUSES:
            return f"the cancellation got {answer.status} {answer.body.get('detail')!r}, and the id is paid later"


run_reproduction(reproduce_bug)
