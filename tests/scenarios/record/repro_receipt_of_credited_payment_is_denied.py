# fixed:
"""A payee answers the receipt export of a settled, credited payment with the permanent 404 "has no saved payment".

The payee loses its disks while the payer is down. The export gets 503 for 60 s, then 404 once `payment.missing_range` has credited
the sum, and 200 after the payer returns. It takes about 75 s. `--control` leaves the payer running.
"""

import time

from record_cluster import Cluster, require_value, run_reproduction, wait_until


def reproduce_bug(is_control):
    with Cluster(
        [10**6] * 7, [2] * 7, ["--block-interval", "500ms", "--settlement-interval", "2s"], has_proxies=False
    ) as cluster:
        payer, payee = cluster.members[0][0], cluster.members[1][0]
        rows = [{"id": f"invoice-{index}", "payee": "member-1", "amount_minor": "500"} for index in range(3)]
        payment = payer.call_api("POST", "/v1/payments/bulk?wait=9s", {"payments": rows}).body["data"][-1]
        path = f"/v1/receipts/member-0/{payment['sequence']}"
        require_value(
            wait_until(lambda: payee.call_api("GET", path + "?settled=true").status == 200, 30), "the payment settles"
        )
        time.sleep(3)
        for node in [] if is_control else cluster.members[0]:
            node.kill()
        for node in cluster.members[1]:
            node.replace_disk()
        for node in cluster.members[1]:
            node.start()
        is_credited = lambda: any(it["data"].get("total_minor") == "1500" for it in payee.read_feed() or [])
        require_value(wait_until(is_credited, 150, 1), "the feed credits the payments")
        denial = payee.call_api("GET", path)
        print("export:", denial.status, denial.body.get("detail"), "retryable:", denial.body.get("retryable"))
        for node in cluster.members[0]:
            node.start()
        require_value(
            wait_until(lambda: payee.call_api("GET", path).status == 200, 40),
            "the export succeeds with the payer running",
        )
        if denial.status == 404:
            return f"the export of a settled payment gets 404 {denial.body['detail']!r}, and later 200"


run_reproduction(reproduce_bug)
