"""One corrupt byte in an old history entry makes a one-node member drop its intact queue at the next read.

The feed after that entry stays readable with its totals, and the whole feed is readable once the byte is back.
`--control` leaves the byte unchanged.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.nodes[0]
        for request_index in range(8):
            rows = [
                {
                    "id": f"old-{request_index}-{index}",
                    "payee": "member-1",
                    "amount_minor": "1",
                    "reference": os.urandom(70).hex(),
                    "memo": os.urandom(70).hex(),
                }
                for index in range(5000)
            ]
            require_value(
                node.call_api("POST", "/v1/payments/bulk?wait=30s", rows, 40).status in (200, 201),
                "the bulk request succeeds",
            )
        cursor = require_value(node.call_api("GET", "/v1/balance").body.get("cursor"), "the balance has a cursor")
        submit_saved_payment(node, "last", "member-1", 2)
        submit_saved_payment(node, "withdrawal", "ledger", 500)
        submit_saved_payment(node, "tagged", "member-2", 5, metadata={"account": "4711"})
        require_value(
            node.submit_payment("scheduled", "member-2", 700, process_after=format_time(time.time() + 3600)).status
            == 202,
            "the payment is accepted",
        )
        node.kill()
        if not IS_CONTROL:
            invert_byte(os.path.join(node.data_directory, "history"), 5000)
        start_member(cluster, 0)
        print_log("before the read:", node.get_payment_status("scheduled"))
        print_log("the read:", node.call_api("GET", "/v1/events?limit=10", timeout=10).status)
        time.sleep(3)
        cluster.wait_until_ready([node], 40)
        wait_until(lambda: node.get_payment_status("tagged") in PAID_STATUSES, 20)
        statuses = {
            payment_id: node.get_payment_status(payment_id) for payment_id in ("scheduled", "withdrawal", "tagged")
        }
        queued_minor = require_value(
            node.call_api("GET", "/v1/balance").body.get("queued_minor"), "the balance is readable"
        )
        summary = f"{statuses} queued_minor={queued_minor} metadata={get_payment(node, 'tagged').get('metadata')} warnings={node.get_status().get('warnings')}"
        print_log(summary)
        if queued_minor != "700":
            return f"an acknowledged payment in the intact log is lost: {summary}"
        page = node.call_api("GET", f"/v1/events?after={cursor}", timeout=10).body
        totals = [event["data"]["total_minor"] for event in page.get("data", []) if event["type"] == "payment.saved"]
        if totals != ["40002", "500", "5"]:
            return f"the feed after the damaged entry is {page}"
        if not IS_CONTROL:
            invert_byte(os.path.join(node.data_directory, "history"), 5000)
        if (saved_count := len(list_events(node, "payment.saved"))) != 40003:
            return f"the feed has {saved_count} saved payments, expected 40003"
        if rollbacks := list_events(node, "member.rolled_back"):
            return f"the feed reports {rollbacks} for an intact log"


run_reproduction(reproduce_bug)
