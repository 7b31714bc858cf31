# open:
"""After a restore, the queued payments of a revoked configuration token no longer wait for an approval.

A token with only `pay` then confirms such a payment, and it is paid. With --control, the token is a replicated one.
"""

from access_steps import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.members[0][0]
        clerk = create_token(node, "clerk", ["pay"])
        token = create_token(node, "erp", ["pay"]) if IS_CONTROL else create_configured_token(node, "erp", "pay")
        due_time = time.time() + 12
        payment = build_payment("suspect", "member-1", 90000, process_after=format_time(due_time))
        require_value(call_api(node, token, "POST", "/v1/payments", payment).status == 202, "the payment is queued")
        backup_directory = create_backup(cluster, node)
        require_value(call_api(node, node.token, "DELETE", "/v1/tokens/erp").status == 204, "the token is revoked")
        require_value(get_payment(node, "suspect")["waiting_on"] == "approval", "the payment waits on approval")

        restore_member(cluster, 0, backup_directory)
        require_value(call_api(node, token, "GET", "/v1/payments/suspect").status == 401, "the token stays revoked")
        print("confirmation:", call_api(node, clerk, "POST", "/v1/payments/suspect/confirm"))
        is_paid = wait_until_paid(node, "suspect", max(due_time - time.time(), 0) + 8)
        print(run_client([node], node.token, "audit").stdout)
        if is_paid:
            return f"a revoked token's payment is paid, and its approved_by is {get_payment(node, 'suspect').get('approved_by')}"


run_reproduction(reproduce_bug)
