# fixed:
# fixed: --restart
# fixed: --lost-disk
"""A payment within a limited token's limits is paid after that token's cancellation of its id got 404.

The admin submits it, after a restart or the loss of the member's disk if those are given. A check must predict that.
"""

import sys

from access_steps import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.members[0][0]
        token = create_token(node, "kiosk", ["pay"], payees=["member-2"], max_payment_minor="10")
        for payment_id in ["small", "small", "grouped", "large"]:
            response = call_api(node, token, "POST", f"/v1/payments/{payment_id}/cancel")
            require_value(response.status == 404, f"the cancellation gets 404, got {response}")
        large = build_payment("large", "member-2", 11)
        call_api(node, node.token, "POST", "/v1/payments", large)
        if not wait_until_paid(node, "large", 60):
            return f"a payment beyond the token's limit is {get_payment(node, 'large')}"
        if "--restart" in sys.argv or "--lost-disk" in sys.argv:
            node.kill()
            if "--lost-disk" in sys.argv:
                node.replace_disk()
            node.start()
            require_value(cluster.wait_until_ready([node], 60), "the node is ready")
            require_value(wait_until_paid(node, "large", 60), "the paid id is recovered")
        small = build_payment("small", "member-2", 10)
        group = [build_payment("other", "member-2", 1), build_payment("grouped", "member-2", 2)]
        checks = call_api(node, node.token, "POST", "/v1/payment-checks", [small, large], retry_timeout=60)
        require_value(checks.status == 200, f"the check succeeds, got {checks}")
        results = [check.get("existing", {}) for check in checks.body["data"]]
        results += [call_api(node, node.token, "POST", "/v1/payments", it).body for it in (small, large)]
        results += call_api(node, node.token, "POST", "/v1/payments/bulk?atomic=true", group).body["data"]
        statuses = ["paid" if it.get("status") in PAID_STATUSES else it.get("status") for it in results]
        if statuses != ["cancelled", "paid", "cancelled", "paid", "cancelled", "cancelled"]:
            return f"the checks and the submissions have the statuses {statuses}"


run_reproduction(reproduce_bug)
