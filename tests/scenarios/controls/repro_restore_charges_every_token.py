# open:
"""A token's daily limit must count only the payments that this token has submitted, also after a restore.

The administrator's token pays after the backup. The restored member recovers that payment, and an unused token then pays
within its limit. With --control, the backup follows the payment.
"""

from access_steps import *

DAILY_LIMIT = 10000


def reproduce_bug():
    with create_cluster(member_count=7) as cluster:
        node = cluster.members[0][0]
        token = create_token(node, "erp", ["read", "pay"], max_daily_minor=str(DAILY_LIMIT))
        backup_directory = None if IS_CONTROL else create_backup(cluster, node)
        require_value(node.submit_payment("first", "member-1", DAILY_LIMIT, wait=15).status == 201, "first is saved")
        restore_node(cluster, node, backup_directory or create_backup(cluster, node))
        node.start()
        require_value(wait_until_paid(node, "first", 60), "the payment is recovered")
        require_value(cluster.wait_until_ready([node], 60), "the member is ready")

        def submit_payment():
            response = call_api(node, token, "POST", "/v1/payments?wait=5s", build_payment("second", "member-2", 1))
            return response.status in (201, 403) and response

        response = require_value(wait_until(submit_payment, 60), "the second payment has a definite answer")
        if response.status == 403:
            return f"a token that has submitted nothing gets {response.body}"


run_reproduction(reproduce_bug)
