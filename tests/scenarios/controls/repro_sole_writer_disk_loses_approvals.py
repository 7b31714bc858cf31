# fixed:
"""The approvals, releases, alert and token limits that a pair's sole writer has confirmed must survive its disk.

Two payments wait while both nodes run. Then one node writes alone: it approves and releases those and later ones, sets
the alert, replaces a token under the same name, and pays with a token that has a daily limit. Then it loses its disk.

--control keeps the disk.
"""

from access_steps import *
from support.steps import start_member

UNFUNDED_AMOUNT = DEPOSIT + 1


def reproduce_bug():
    with create_cluster(replica_count=2) as cluster:
        writer = require_value(cluster.find_leader(0), "member 0 has a leader")

        def require_call(token, method, path, body=None):
            response = call_api(writer, token, method, path, body)
            require_value(200 <= response.status < 300, f"{method} {path} succeeds, got {response}")

        def submit_payment(token, payment_id, amount, **fields):
            require_call(token, "POST", "/v1/payments?wait=0s", build_payment(payment_id, "member-2", amount, **fields))

        clerk_token = create_token(writer, "clerk", ["read", "pay"], approval_above_minor="100")
        old_token = create_token(writer, "erp", ["read", "pay"])
        submit_payment(clerk_token, "shared-approved", UNFUNDED_AMOUNT)
        submit_payment(clerk_token, "shared-approved-by-revoked", UNFUNDED_AMOUNT)
        submit_payment(old_token, "shared-suspended-and-approved", UNFUNDED_AMOUNT)
        submit_payment(writer.token, "shared-released", 5, hold=True, process_after=format_time(time.time() + 86_400))

        cluster.members[0][1 - writer.replica].kill()
        approver_token = create_token(writer, "approver", ["read", "approve"])
        leaked_token = create_token(writer, "leaked", ["read", "approve"])
        limited_token = create_token(writer, "limited", ["read", "pay"], max_daily_minor="100")
        submit_payment(limited_token, "within-limit", 80)
        require_value(wait_until_paid(writer, "within-limit", 30), "the limited token pays")
        submit_payment(clerk_token, "later-approved", UNFUNDED_AMOUNT)
        submit_payment(clerk_token, "later-unapproved", UNFUNDED_AMOUNT)
        require_call(leaked_token, "POST", "/v1/payments/shared-approved-by-revoked/approve")
        for name in ("erp", "leaked"):
            require_call(writer.token, "DELETE", f"/v1/tokens/{name}")
        new_token = create_token(writer, "erp", ["read", "pay"])
        require_call(writer.token, "POST", "/v1/payments/shared-released/release")
        require_call(writer.token, "PUT", "/v1/balance/alert", {"low_below_minor": "400"})
        require_call(writer.token, "PUT", "/v1/balance/alert", {"low_below_minor": "500"})
        approved_ids = ["shared-approved", "shared-suspended-and-approved", "later-approved"]
        require_call(approver_token, "POST", "/v1/approvals", {"ids": approved_ids})

        writer.kill() if IS_CONTROL else writer.replace_disk()
        start_member(cluster, 0)
        is_fetched = lambda: call_api(writer, writer.token, "GET", "/v1/payments/unused").status == 404
        require_value(wait_until(is_fetched, 60), "an unused id gets 404")
        faults = []
        for token, name, expected in [(new_token, "new", 200), (old_token, "old", 401), (leaked_token, "leaked", 401)]:
            if (status := call_api(writer, token, "GET", "/v1/balance").status) != expected:
                faults.append(f"the {name} token gets {status}")
        response = call_api(writer, limited_token, "POST", "/v1/payments", build_payment("beyond", "member-2", 80))
        if response.body.get("code") != "limit_exceeded":
            faults.append(f"a payment beyond the daily limit gets {response}")
        alert = call_api(writer, writer.token, "GET", "/v1/balance").body["alert"]
        if (alert or {}).get("low_below_minor") != "500":
            faults.append(f"the alert is {alert}")
        for payment_id in [*approved_ids, "later-unapproved", "shared-approved-by-revoked", "shared-released"]:
            require_call(writer.token, "POST", f"/v1/payments/{payment_id}/confirm")
            payment = get_payment(writer, payment_id)
            if payment_id == "shared-released":
                is_expected = payment.get("released_by")
            else:
                is_expected = (payment.get("waiting_on") == "approval") != (payment_id in approved_ids)
            if not is_expected:
                faults.append(f"{payment_id} is {payment}")
        return "; ".join(faults) or None


run_reproduction(reproduce_bug)
