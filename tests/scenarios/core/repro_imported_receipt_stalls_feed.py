"""An imported receipt stops the payee's feed for 60 s, and turns the other payments of its batch into a missing range.

The payee was offline for a batch that pays it three times. While the payer is briefly down, a client imports the
receipt of the first payment. The payer returns at once and supplies every receipt.

--control  Imports no receipt.
"""

import time

from support.cluster import require_value, wait_until
from support.prelude import (
    DEPOSIT,
    IS_CONTROL,
    create_cluster,
    get_saved_balance,
    list_events,
    list_received_ids,
    run_reproduction,
)
from support.steps import start_member, submit_saved_payment


def reproduce_bug():
    with create_cluster(member_count=4) as cluster:
        payer, payee, *_ = cluster.nodes
        payee.kill()
        time.sleep(2)
        rows = [{"id": payment_id, "payee": "member-1", "amount_minor": "100"} for payment_id in "abc"]
        payments = payer.call_api("POST", "/v1/payments/bulk?wait=15s", {"payments": rows}, 20).body["data"]
        require_value(all(payment["status"] == "saved" for payment in payments), "the batch is saved")
        receipt = payer.call_api("GET", f"/v1/receipts/member-0/{payments[0]['sequence']}").body
        payer.kill()
        start_member(cluster, 1)
        require_value(wait_until(lambda: get_saved_balance(payee) == DEPOSIT + 300, 20), "the payee has the money")
        if not IS_CONTROL:
            require_value(payee.call_api("POST", "/v1/receipts", receipt).status == 202, "the receipt is accepted")
            time.sleep(1)
        start_member(cluster, 0)
        submit_saved_payment(payer, "d", "member-1", 100)

        start = time.monotonic()
        require_value(wait_until(lambda: "d" in list_received_ids(payee), 150, 0.5), "payment d arrives within 150 s")
        delay, received_ids = time.monotonic() - start, list_received_ids(payee)
        ranges = [item["amount_minor"] for item in list_events(payee, "payment.missing_range")]
        if received_ids != list("abcd") or delay > 30:
            return (
                f"a new payment reached the feed after {delay:.0f} s although its payer is running; "
                f"the feed has the payments {received_ids} and missing ranges of {ranges}"
            )


run_reproduction(reproduce_bug)
