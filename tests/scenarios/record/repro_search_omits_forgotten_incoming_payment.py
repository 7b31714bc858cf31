# fixed:
"""After a loss of all disks, a search for a settled incoming payment gets 200 with no row, although the member knows that it lacks it.

The payer is down meanwhile. `/openapi.json` says that a search that may match a saved payment that the member forgot in a
rollback gets `not_ready`. The receipt and the statement of that payment do get 503. `--control` keeps the payee's disks.
"""

import time

from record_cluster import Cluster, require_value, run_reproduction, wait_until


def reproduce_bug(is_control):
    with Cluster(
        [10**6] * 7, [2] * 7, ["--block-interval", "500ms", "--settlement-interval", "2s"], has_proxies=False
    ) as cluster:
        payer, payee, path = cluster.members[0][0], cluster.members[1][0], "/v1/payments?invoice=INV-1"
        rows = [
            {"id": f"p{index}", "payee": "member-1", "amount_minor": "500", "invoice": f"INV-{index}"}
            for index in range(3)
        ]
        payer.call_api("POST", "/v1/payments/bulk?wait=9s", {"payments": rows})
        require_value(
            wait_until(lambda: payee.call_api("GET", path + "&status=settled").body.get("data"), 30),
            "the payment settles",
        )
        time.sleep(3)
        for node in cluster.members[0]:
            node.kill()
        for node in cluster.members[1]:
            node.kill() if is_control else node.replace_disk()
        for node in cluster.members[1]:
            node.start()
        require_value(wait_until(payee.is_ready, 40), "the payee is ready")
        search, balance = payee.call_api("GET", path), payee.call_api("GET", "/v1/balance").body
        print("search:", search.status, str(search.body)[:200], "unreported_minor:", balance["unreported_minor"])
        if search.status == 200 and not search.body["data"] and not search.body["next_cursor"]:
            return f"a ready payee finds no payment of a settled invoice, with unreported_minor {balance['unreported_minor']}"
        if not wait_until(lambda: payee.call_api("GET", path + "&counterparty=member-2").status == 200, 20):
            return "a search for another payer's payments waits too"
        for node in cluster.members[0]:
            node.start()
        if not wait_until(lambda: payee.call_api("GET", path).body.get("data"), 60):
            return "the search lacks the payment after its payer's return"


run_reproduction(reproduce_bug)
