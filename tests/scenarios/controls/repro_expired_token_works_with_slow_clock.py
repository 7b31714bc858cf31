# open:
"""An expired token still reads and pays if a node's clock is behind.

Reads need only the wrong clock: the node is connected to all members, whose answers show it the true time.
Payments also need a partition, during which the node accepts them. With --control, the clock is right.
"""

from access_steps import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.members[0][0]
        node.kill()
        offset_file = start_with_faketime(cluster, node)
        require_value(cluster.wait_until_ready([node], 60), "the node is ready")
        expiry_time = time.time() + 4
        token = create_token(node, "contractor", ["read", "pay"], expires_at=format_time(expiry_time))
        require_value(call_api(node, token, "GET", "/v1/balance").status == 200, "the token works before its expiry")
        set_clock_offset(offset_file, "+0" if IS_CONTROL else "-1h")
        time.sleep(expiry_time + 8 - time.time())
        violations = []
        response = call_api(node, token, "GET", "/v1/balance")
        print("read:", response)
        if response.status == 200:
            violations.append(f"read the balance as of {response.body['as_of']}")

        cluster.partition_members([0], [1, 2, 3])
        time.sleep(1)
        set_clock_offset(offset_file, "+0" if IS_CONTROL else "-2h")
        time.sleep(8)
        print("payment:", send_request(node, token, "POST", "/v1/payments", build_payment("late", "member-1", 90000)))
        cluster.partition_members()
        require_value(cluster.wait_until_ready([node], 60), "the node is ready after the partition")
        if wait_until_paid(node, "late", 8):
            violations.append("paid 900.00")
        if violations:
            return f"a token that expired at {format_time(expiry_time)} has {' and '.join(violations)}"


run_reproduction(reproduce_bug)
