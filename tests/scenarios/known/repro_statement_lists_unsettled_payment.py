"""After `statement.created`, the statement's payment is still `saved`, and `status=settled` omits it.

A member returns after 17 settlements, and loses the ledger after fetching the first 16. `--control` keeps the link.
"""

from support.client_calls import *
from support.steps import settle_payments

SETTLEMENT_COUNT = 17


def reproduce_bug():
    cluster = create_cluster(block_interval="200ms")
    node, payer = cluster.members[0][0], cluster.members[1][0]
    proxy = create_ledger_proxy(cluster, [node])
    with cluster:
        submit_saved_payment(node, "invoice-1", "member-1", 100)
        node.kill()
        for number in range(SETTLEMENT_COUNT):
            submit_saved_payment(payer, f"leg-{number}", "member-2", 1)
            settle_payments(payer)
        if not IS_CONTROL:
            close_link_at_settlement_fetch(proxy, 1)
        start_member(cluster, 0)
        require_value(wait_until(lambda: list_events(node, "statement.created"), 20), "the feed has statement.created")
        time.sleep(3)
        entries = node.call_api("GET", "/v1/statements/1", timeout=10).body.get("entries", [])
        require_value([entry["id"] for entry in entries] == ["invoice-1"], "statement 1 has invoice-1")
        status, rows = (
            node.get_payment_status("invoice-1"),
            node.call_api("GET", "/v1/payments?status=settled").body.get("data"),
        )
        if status == "saved":
            return f"statement 1 lists invoice-1, but its status is {status}, and status=settled returns {rows}"


run_reproduction(reproduce_bug)
