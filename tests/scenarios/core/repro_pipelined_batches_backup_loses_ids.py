# fixed:
"""The ids and texts of saved payments are lost, although the payer's successors hold them.

The payee is offline. The payer has several batches in flight when its machine fails, the network certifies them, and
the payer returns with an empty disk. internals/recovery.md promises that the backup "includes the pending batches", so
the payer "has its ids back even if the payee is still down". A short pause of the other members stands for the round
trip of a distant network, in which a busy payer always has several batches in flight.

--control  Has one batch in flight.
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
    retry_setup,
    run_reproduction,
)
from support.steps import submit_saved_payment

# With fewer batches in all, a peer sends a wiped member every batch instead of its head.
EARLIER_BATCH_COUNT = 150


def sign_batches(payer, batch_count):
    """Submits payments one after another, and returns the ids of those that are pending, each in its own batch."""
    payment_ids = []
    for index in range(batch_count):
        # Each batch also pays member 2, whose balance shows when it is certified.
        rows = [
            {"id": f"invoice-{index}", "payee": "member-1", "amount_minor": "100"},
            {"id": f"marker-{index}", "payee": "member-2", "amount_minor": "1"},
        ]
        payer.call_api("POST", "/v1/payments/bulk", {"payments": rows})
        if not wait_until(lambda: payer.get_payment_status(f"invoice-{index}") == "pending", 0.3, 0.005):
            break
        payment_ids.append(f"invoice-{index}")
    return payment_ids


def reproduce_bug():
    with create_cluster(member_count=7) as cluster:
        payer, payee, *others = cluster.nodes
        for index in range(EARLIER_BATCH_COUNT):
            submit_saved_payment(payer, f"earlier-{index}", "member-2", 1)
        payee.kill()
        is_payee_absent = lambda: get_member_status(payer).get("absent_members") == ["member-1"]
        require_value(wait_until(is_payee_absent, 20), "the payer notices that the payee is offline")

        batch_count = 1 if IS_CONTROL else 2
        for node in others:
            node.pause()
        payment_ids = sign_batches(payer, batch_count)
        time.sleep(0.1)
        payer.pause()
        for node in others:
            node.resume()
        require_value(len(payment_ids) == batch_count, f"{batch_count} batches are pending together")
        expected_balance = DEPOSIT + EARLIER_BATCH_COUNT + batch_count
        is_certified = lambda: get_saved_balance(others[0]) == expected_balance
        require_value(wait_until(is_certified, 30), "the network certifies the pending batches")
        time.sleep(1)

        payer.replace_disk()
        payer.start()
        require_value(wait_until(lambda: get_member_status(payer).get("accepting"), 60), "the payer recovers")
        if wait_until(lambda: get_member_status(payer).get("unrecovered") == [], 20):
            return None

        payee.start()
        get_balance = lambda: payee.call_api("GET", "/v1/balance").body
        is_feed_complete = lambda: get_saved_balance(payee) > DEPOSIT and get_balance().get("unreported_minor") == "0"
        require_value(wait_until(is_feed_complete, 100, 0.5), "the payee's feed is complete within 100 s")
        received_ids = [payment["id"] for payment in list_events(payee, "payment.received")]
        ranges = [item["amount_minor"] for item in list_events(payee, "payment.missing_range")]
        return (
            f"of the saved ids {payment_ids}, the payee has {received_ids} and missing ranges of {ranges}; "
            f"the payer answers {[payer.get_payment_status(payment_id) for payment_id in payment_ids]}, "
            f"and waits on {payer.get_status().get('waiting_on')}"
        )


run_reproduction(lambda: retry_setup(reproduce_bug))
