"""If the ledger becomes unreachable just after a settlement's block, copied statements cannot be listed, nor days exported.

`--control` closes the link after the member has fetched that settlement.
"""

from support.client_calls import *
from support.steps import settle_payments


def reproduce_bug():
    cluster = create_cluster()
    node, payer = cluster.members[0][0], cluster.members[1][0]
    proxy = create_ledger_proxy(cluster, [node])
    with cluster:
        for number in (1, 2):
            if number == 2 and not IS_CONTROL:
                close_link_at_settlement_fetch(proxy, 0)
            submit_saved_payment(payer, f"leg-{number}", "member-0", 100)
            settle_payments(payer)
            require_value(
                wait_until(lambda: proxy.mode == "close" or len(list_events(node, "statement.created")) == number, 10),
                "the member sees the settlement",
            )
        proxy.mode = "close"
        require_value(node.call_api("GET", "/v1/statements/1", timeout=10).status == 200, "statement 1 is copied")
        day = list_events(node, "statement.created")[0]["settled_at"][:10]
        paths = [
            "/v1/statements",
            "/v1/daily-statements?cursor=2020-01-01",
            "/v1/daily-statements/2020-01-01",
            f"/v1/daily-statements/{day}",
        ]
        statuses = {path: node.call_api("GET", path, timeout=10).status for path in paths}
        print(statuses)
        # A 503 for the current day or the newest page is defensible, because they lack statement 2.
        if 503 in (statuses[paths[1]], statuses[paths[2]]):
            return "a request for days before the latest copied statement gets 503 until the ledger returns"


run_reproduction(reproduce_bug)
