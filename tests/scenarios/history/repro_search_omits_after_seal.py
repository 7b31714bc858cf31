"""A search lists every payment of the feed.

Member 0 pays the offline member 1 and then loses its disks. Its recovery finds no quorum for 60 s, so it has its chain sealed.
Member 1 returns, reports the old payments without details and receives new ones. It then imports the receipts of the old ones.

--control starts member 1 before a seal is requested.
"""

import sys
import time

sys.dont_write_bytecode = True
from support.fault_cluster import (
    Cluster,
    kill_member,
    require_value,
    run_reproduction,
    start_member,
    submit_saved_payment,
    wait_until,
)

PAYMENT_COUNT = 20


def reproduce_fault():
    with Cluster(options=["--block-interval", "500ms", "--replicas", "3"]).disable_receipt_backup() as cluster:
        payer, payee = cluster.members[0][0], cluster.members[1][0]
        kill_member(cluster, 1)
        sequences = [
            submit_saved_payment(payer, f"old-{index}", "member-1", 1)["sequence"] for index in range(PAYMENT_COUNT)
        ]
        receipts = [payer.call_api("GET", f"/v1/receipts/member-0/{sequence}").body for sequence in sequences]
        kill_member(cluster, 0)
        for node in cluster.members[0]:
            node.replace_disk()
            node.start()
        if "--control" not in sys.argv:
            require_value(
                wait_until(lambda: "seal" in (payer.get_status().get("waiting_on") or ""), 80, 0.5),
                "member 0 requests a seal",
            )
        start_member(cluster, 1)
        require_value(
            wait_until(
                lambda: any(event["type"] == "payment.unrecovered_range" for event in payer.read_feed() or []), 90, 0.5
            ),
            "the details time out",
        )
        require_value(
            payer.call_api("POST", "/v1/unrecovered/member-1/reconcile").status == 202, "the range is reconciled"
        )
        for index in range(PAYMENT_COUNT):
            submit_saved_payment(payer, f"new-{index}", "member-1", 700)
        time.sleep(1)
        for receipt in receipts:
            require_value(
                wait_until(lambda: payee.call_api("POST", "/v1/receipts", receipt).status == 202, 10),
                "the receipt is imported",
            )

        received_ids = [
            event["data"]["id"]
            for event in payee.read_feed()
            if event["type"] == "payment.received" and event["data"]["id"]
        ]
        require_value(len(received_ids) == PAYMENT_COUNT, "the feed has every new payment")
        omitted_ids = [
            payment_id
            for payment_id in received_ids
            if payee.call_api("GET", f"/v1/payments?id={payment_id}", timeout=10).body
            == {"data": [], "next_cursor": None}
        ]
        return (
            f"the payee's search by id finds nothing for {len(omitted_ids)} of {PAYMENT_COUNT} received payments: {omitted_ids[:5]}"
            if omitted_ids
            else None
        )


run_reproduction(reproduce_fault)
