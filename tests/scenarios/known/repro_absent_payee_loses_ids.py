"""A payer loses its disk with a batch in flight while its payee is down. It gets the id back from its successors.

A retry must be answered as saved and never be paid again: while the payee is down, after a confirmation, after the
payee has returned, and after a restart. `--control` keeps the payer's disk.
"""

from support.prelude import *

AMOUNT = 10


def find_wrong_answer(payer):
    """Repeats and confirms the lost payment. Returns a description of an answer that a client must not get."""
    retry = payer.submit_payment("lost", "member-1", AMOUNT, wait=1)
    require_value(retry.status in (200, 201, 202), f"the retry is answered: {retry.body}")
    payer.call_api("POST", "/v1/payments/lost/confirm")
    # Only a batch that follows the confirmation shows whether the retry is held.
    marker_id = f"marker-{time.monotonic_ns()}"
    payer.submit_payment(marker_id, "member-2", 1)
    payer.call_api("POST", f"/v1/payments/{marker_id}/confirm")
    require_value(
        wait_until(lambda: payer.get_payment_status(marker_id) in PAID_STATUSES, 30), "a confirmed payment is saved"
    )
    payment = get_payment(payer, "lost")
    if payment.get("status") not in PAID_STATUSES:
        return f"the retry is {payment}"


def reproduce_bug():
    with create_cluster(member_count=7) as cluster:
        payer, payee = cluster.nodes[:2]
        payee.kill()
        cluster.partition_members([0, 1, 2, 3], [4, 5, 6])
        require_value(wait_until(lambda: not payer.is_ready(), 20), "the payer has no quorum")
        # The wait also lets members 2 and 3 lock the batch.
        response = payer.submit_payment("lost", "member-1", AMOUNT, wait=5)
        require_value(response.body.get("status") == "pending", f"the payment is pending: {response.body}")
        payer.kill() if IS_CONTROL else payer.replace_disk()
        cluster.partition_members()
        start_member(cluster, 0)
        wrong_answers = [find_wrong_answer(payer)]
        start_member(cluster, 1)
        require_value(wait_until(lambda: get_saved_balance(payee) > DEPOSIT, 20), "the locked batch is certified")

        def has_payee_answered():
            return "lost" in list_received_ids(payee) or list_events(payer, "payment.unrecovered_range")

        require_value(wait_until(has_payee_answered, 150, 1), "the payee reports the payment")
        wrong_answers.append(find_wrong_answer(payer))
        payer.kill()
        start_member(cluster, 0)
        wrong_answers.append(find_wrong_answer(payer))
        received_amount = get_saved_balance(payee) - DEPOSIT
        if received_amount != AMOUNT or any(wrong_answers):
            return f"the payee got {received_amount} for one payment of {AMOUNT}: {wrong_answers}"
        if list_received_ids(payee) != ["lost"]:
            return f"the payee got {AMOUNT} with the ids {list_received_ids(payee)}"


run_reproduction(reproduce_bug)
