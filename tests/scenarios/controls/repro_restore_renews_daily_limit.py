"""After a restore, a forgotten payment counts toward no daily limit if another token has resubmitted it.

The payee is offline during the restore and no receipt backup has the id, so the resubmission precedes the recovery.
With --control, nobody resubmits the payment.
"""

from access_steps import *
from support.prelude import get_member_status

DAILY_LIMIT = 10000


def reproduce_bug():
    with create_cluster(member_count=7).disable_receipt_backup() as cluster:
        node, payee_node = cluster.members[0][0], cluster.members[1][0]
        token = create_token(node, "erp", ["read", "pay"], max_daily_minor=str(DAILY_LIMIT))
        backup_directory = create_backup(cluster, node)
        payment = build_payment("first", "member-1", DAILY_LIMIT)
        require_value(call_api(node, token, "POST", "/v1/payments?wait=10s", payment).status == 201, "first is saved")
        require_value(wait_until(lambda: "first" in str(payee_node.read_feed()), 10), "the payee has the id")
        payee_node.kill()
        restore_node(cluster, node, backup_directory)
        node.start()
        require_value(wait_until(lambda: get_member_status(node).get("accepting"), 60), "the member accepts payments")
        if not IS_CONTROL:
            response = call_api(node, node.token, "POST", "/v1/payments", payment)
            require_value(
                response.body.get("waiting_on") == "recovery", f"the repeat waits on recovery, got {response}"
            )
        payee_node.start()
        require_value(wait_until_paid(node, "first", 60), "the payment is recovered")
        response = call_api(
            node, token, "POST", "/v1/payments?wait=20s", build_payment("second", "member-2", DAILY_LIMIT)
        )
        print(response)
        require_value(response.status in (201, 403), "the second payment has a definite answer")
        if response.status == 201:
            return f"a token with a daily limit of {DAILY_LIMIT} has paid {2 * DAILY_LIMIT} within a minute"


run_reproduction(reproduce_bug)
