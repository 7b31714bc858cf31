"""A `settled` row of a search names its statement, as a lookup of the same payment does.

A client reads the first page of a search in the default order. A settlement matures, and the client reads the second page.

--control reads both pages after the settlement.
"""

import sys

sys.dont_write_bytecode = True
from support.fault_cluster import Cluster, require_value, run_reproduction, submit_saved_payment, wait_until


def settle_payments(node):
    node.call_api("POST", "/v1/settlements")
    require_value(wait_until(lambda: node.get_payment_status("newer") == "settled", 30), "the payments settle")


def reproduce_fault():
    with Cluster(options=["--block-interval", "500ms"]) as cluster:
        node = cluster.members[0][0]
        for payment_id in ("older", "newer"):
            submit_saved_payment(node, payment_id, "member-1", 700)
        if "--control" in sys.argv:
            settle_payments(node)
        cursor = require_value(
            node.call_api("GET", "/v1/payments?limit=1", timeout=10).body.get("next_cursor"),
            "the first page has a cursor",
        )
        if "--control" not in sys.argv:
            settle_payments(node)
        row = require_value(
            node.call_api("GET", f"/v1/payments?limit=1&cursor={cursor}", timeout=10).body.get("data"),
            "the second page has a row",
        )[0]
        expected = node.call_api("GET", f"/v1/payments/{row['id']}").body
        if row["status"] == "settled" and any(row.get(name) != expected[name] for name in ("statement", "settled_at")):
            return f"the row is settled with statement {row.get('statement')} and settled_at {row.get('settled_at')}; its lookup has statement {expected['statement']}"


run_reproduction(reproduce_fault)
