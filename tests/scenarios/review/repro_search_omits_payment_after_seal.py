"""A search never omits a payment.

The last member pays member-0 in the second header of its chain, has the chain sealed, and pays member-0 again in the second header of the
next generation. The remittance of that payment is lost. After the feed has reported it without details, member-0 imports its receipt.
With --control, the second payment is in the third header of its generation.
"""

import sys

sys.dont_write_bytecode = True
from support.dishonest_member import (
    IS_CONTROL,
    DishonestCluster,
    print_log,
    require_value,
    run_reproduction,
    wait_until,
)


def count_events(node, event_type):
    return sum(event["type"] == event_type for event in node.read_feed() or [])


def search_ids(node, query):
    response = node.call_api("GET", f"/v1/payments?{query}", timeout=10)
    require_value(
        response.status == 200 and not response.body.get("next_cursor"), f"the search has one page, got {response.body}"
    )
    return sorted(payment["id"] for payment in response.body["data"])


def reproduce_fault():
    with DishonestCluster(4, ["--block-interval", "1s"]) as cluster:
        payee = cluster.members[0][0]
        first = cluster.append_batch(
            cluster.append_batch(0), payments=[[0, 125_050]], remittance_groups=[[{"id": "first", "invoice": "88"}]]
        )
        cluster.send_command("send_remittances", batch=first)
        require_value(
            wait_until(lambda: search_ids(payee, "invoice=88") == ["first"], 10), "the search finds the first payment"
        )
        position = cluster.append_batch(cluster.send_command("seal_chain", peer=0))
        if IS_CONTROL:
            position = cluster.append_batch(position)
        second = cluster.append_batch(position, payments=[[0, 1]], remittance_groups=[[{"id": "second"}]])
        require_value(
            wait_until(lambda: count_events(payee, "payment.received") == 2, 90, 1),
            "the feed reports the second payment",
        )
        receipt = cluster.send_command("export_receipt", batch=second)
        require_value(
            wait_until(lambda: payee.call_api("POST", "/v1/receipts", receipt).status == 202, 10),
            "the receipt is imported",
        )
        require_value(
            wait_until(lambda: count_events(payee, "payment.details_received"), 10), "the feed reports the late details"
        )
        results = [
            {query: search_ids(node, query) for query in ("direction=incoming", "invoice=88")}
            for node in cluster.members[0]
        ]
        print_log(results)
        expected = {"direction=incoming": ["first", "second"], "invoice=88": ["first"]}
        if any(result != expected for result in results):
            return f"the feed has both payments, but the searches give {results[0]}, expected {expected}"


run_reproduction(reproduce_fault)
