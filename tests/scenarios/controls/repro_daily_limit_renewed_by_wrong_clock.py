"""A wrong clock renews a token's daily limit for payments with a quoted `Idempotency-Key` or with `check_version`.

The node is cut off from the other members while its clock is 25 hours ahead. Both faults then end.
With --control, the payments have their ids in the body and no `check_version`.
"""

from access_steps import *

DAILY_LIMIT = 10000


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.members[0][0]
        node.kill()
        offset_file = start_with_faketime(cluster, node)
        require_value(cluster.wait_until_ready([node], 60), "the node is ready")
        token = create_token(node, "erp", ["read", "pay"], max_daily_minor=str(DAILY_LIMIT))
        response = call_api(
            node, token, "POST", "/v1/payments?wait=10s", build_payment("first", "member-1", DAILY_LIMIT)
        )
        require_value(response.status == 201, f"the first payment is saved, got {response}")
        response = call_api(node, token, "POST", "/v1/payments", build_payment("excess", "member-1", 1))
        require_value(response.status == 403, f"the daily limit is used up, got {response}")

        cluster.partition_members([0], [1, 2, 3])
        time.sleep(1)
        set_clock_offset(offset_file, "+25h")
        time.sleep(8)
        quoted, checked = (build_payment(name, "member-1", DAILY_LIMIT // 2) for name in ("quoted", "checked"))
        if IS_CONTROL:
            responses = [send_request(node, token, "POST", "/v1/payments", payment) for payment in (quoted, checked)]
        else:
            del quoted["id"]
            responses = [send_request(node, token, "POST", "/v1/payments", quoted, {"Idempotency-Key": '"quoted"'})]
            check = send_request(node, token, "POST", "/v1/payment-checks", {"payments": [checked]})
            path = f"/v1/payments?check_version={check.body.get('check_version')}"
            responses.append(send_request(node, token, "POST", path, checked))
        print(*responses, sep="\n")
        set_clock_offset(offset_file, "+0")
        cluster.partition_members()
        require_value(cluster.wait_until_ready([node], 60), "the node is ready after the partition")
        paid_ids = [payment_id for payment_id in ("quoted", "checked") if wait_until_paid(node, payment_id, 8)]
        if paid_ids:
            total = DAILY_LIMIT + len(paid_ids) * DAILY_LIMIT // 2
            return f"a token with a daily limit of {DAILY_LIMIT} has paid {total} within a minute, through {paid_ids}"


run_reproduction(reproduce_bug)
