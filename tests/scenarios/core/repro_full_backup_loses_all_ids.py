# fixed:
"""Once the receipt backup has evicted one item, the payer uses none of the items that it retains.

The payee is offline, and the payer pays it in 45 batches of 20 payments with texts, which is a little over 512 KiB.
The payer then loses its disk. internals/recovery.md promises that its successors retain "the latest 512 KiB", and that
only "ids that are in no such copy and at no payee are lost".

--control  Makes 30 batches, so that nothing is evicted.
"""

import time

from support.cluster import require_value, wait_until
from support.prelude import (
    DEPOSIT,
    IS_CONTROL,
    create_cluster,
    get_member_status,
    get_saved_balance,
    list_events,
    run_reproduction,
)

BATCH_COUNT = 30 if IS_CONTROL else 45
BATCH_SIZE = 20
# The receipts of this many batches take about half of the backup, which has a pending and a saved copy of each.
CHECKED_BATCH_COUNT = 20
# Keeps the payer well below the 64 KiB/s that a successor accepts.
BATCH_INTERVAL_SECONDS = 0.3


def submit_batch(node, index):
    payment_ids = [f"p{index}-{row}" for row in range(BATCH_SIZE)]
    rows = [
        {"id": payment_id, "payee": "member-1", "amount_minor": "1", "reference": "r" * 130, "memo": "m" * 130}
        for payment_id in payment_ids
    ]
    response = node.call_api("POST", "/v1/payments/bulk?wait=30s", {"payments": rows}, 40)
    statuses = {row.get("status") for row in response.body.get("data", [])}
    require_value(statuses == {"saved"}, f"every row is saved, got {statuses}")
    time.sleep(BATCH_INTERVAL_SECONDS)
    return payment_ids


def reproduce_bug():
    with create_cluster(member_count=7) as cluster:
        payer, payee, *_ = cluster.nodes
        payee.kill()
        is_payee_absent = lambda: get_member_status(payer).get("absent_members") == ["member-1"]
        require_value(wait_until(is_payee_absent, 20), "the payer notices that the payee is offline")
        batches = [submit_batch(payer, index) for index in range(BATCH_COUNT)]
        time.sleep(3)

        payer.replace_disk()
        payer.start()
        require_value(wait_until(lambda: get_member_status(payer).get("accepting"), 60), "the payer recovers")
        wait_until(lambda: get_member_status(payer).get("unrecovered") == [], 10)

        payee.start()
        is_feed_complete = lambda: (
            get_saved_balance(payee) > DEPOSIT
            and payee.call_api("GET", "/v1/balance").body.get("unreported_minor") == "0"
        )
        require_value(wait_until(is_feed_complete, 100, 0.5), "the payee's feed is complete within 100 s")
        events = list_events(payee, "payment.received") + list_events(payee, "payment.details_received")
        received_ids = {payment["id"] for payment in events} - {None}
        latest_ids = {payment_id for batch in batches[-CHECKED_BATCH_COUNT:] for payment_id in batch}
        if not latest_ids <= received_ids:
            ranges = [item["amount_minor"] for item in list_events(payee, "payment.missing_range")]
            return (
                f"the payee has {len(latest_ids & received_ids)} of the latest {len(latest_ids)} ids, "
                f"{len(received_ids)} of all {BATCH_COUNT * BATCH_SIZE} ids, and missing ranges of {ranges}"
            )


run_reproduction(reproduce_bug)
