# open:
"""The refunds of one payment exceed its amount, although the member recovers the first before it pays the second.

The member is restored while the payee is offline, and no receipt backup has the first refund. The operator reconciles
that payee, and a second refund is queued. With --control, the second refund is submitted after the payee's return.
"""

from access_steps import *
from support.prelude import get_member_status

AMOUNT = 10000


def reproduce_bug():
    with create_cluster(member_count=7).disable_receipt_backup() as cluster:
        node, payee_node = cluster.members[0][0], cluster.members[1][0]
        sequence = submit_saved_payment(payee_node, "original", "member-0", AMOUNT)["sequence"]
        receipt_path = f"/v1/receipts/member-1/{sequence}"
        require_value(wait_until(lambda: node.call_api("GET", receipt_path).status == 200, 10), "the original arrives")
        backup_directory = create_backup(cluster, node)
        refund_of = {"payer": "member-1", "sequence": sequence}
        submit_saved_payment(node, "refund-1", "member-1", AMOUNT, refund_of=refund_of)
        require_value(wait_until(lambda: "refund-1" in str(payee_node.read_feed()), 10), "the payee has the id")
        payee_node.kill()
        restore_node(cluster, node, backup_directory)
        node.start()
        require_value(wait_until(lambda: get_member_status(node).get("accepting"), 60), "the member accepts payments")
        response = call_api(node, node.token, "POST", "/v1/unrecovered/member-1/reconcile")
        require_value(response.status == 202, f"the payee is reconciled, got {response}")

        def submit_second_refund():
            refund = build_payment("refund-2", "member-1", AMOUNT, refund_of=refund_of)
            print(call_api(node, node.token, "POST", "/v1/payments", refund, retry_timeout=3))

        if not IS_CONTROL:
            submit_second_refund()
        payee_node.start()
        require_value(wait_until_paid(node, "refund-1", 60), "the first refund is recovered")
        if IS_CONTROL:
            submit_second_refund()
        if wait_until_paid(node, "refund-2", 15):
            return f"the member lists two saved refunds of {AMOUNT} each for one payment of {AMOUNT}"


run_reproduction(reproduce_bug)
