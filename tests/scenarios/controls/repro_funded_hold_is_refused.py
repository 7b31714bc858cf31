"""A hold with `on_insufficient_funds: refuse` is refused because of its own reservation.

Case 1 has no fault: each hold directly follows a confirmed deposit of its amount.
Case 2 pauses the ledger for 7 s: the hold is refused after its client has seen `waiting_on: release`.
With --control, the account has the funds one second before each hold.
"""

from access_steps import *

AMOUNT = 100
MAX_ATTEMPT_COUNT = 40


def submit_hold(node, payment_id):
    payment = build_payment(payment_id, "member-2", AMOUNT, hold=True, on_insufficient_funds="refuse")
    response = call_api(node, node.token, "POST", "/v1/payments", payment)
    require_value(response.status in (200, 202), f"{payment_id} is accepted, got {response}")


def get_available_balance(node):
    return int(call_api(node, node.token, "GET", "/v1/balance").body["available_minor"])


def find_refusal_after_deposit(node):
    for index in range(10 if IS_CONTROL else MAX_ATTEMPT_COUNT):
        deposit = {"id": f"deposit-{index}", "amount_minor": str(AMOUNT)}
        require_value(
            call_api(node, node.token, "POST", "/v1/deposits", deposit).status == 201, "the deposit is executed"
        )
        time.sleep(1 if IS_CONTROL else 0)
        submit_hold(node, f"hold-{index}")
        time.sleep(0.4)
        payment = get_payment(node, f"hold-{index}")
        if payment["status"] == "refused":
            available = get_available_balance(node)
            print(f"attempt {index + 1}: {payment['refusal_reason']}, with an available balance of {available}")
            submit_saved_payment(node, "remainder", "member-1", available)
            return f"a hold of {AMOUNT} is refused after a confirmed deposit of {AMOUNT}"


def find_refusal_after_reservation(cluster, node):
    require_value(wait_until(lambda: get_available_balance(node) == 0, 10), "no funds are available")
    cluster.ledger.pause()
    if IS_CONTROL:
        submit_saved_payment(cluster.members[1][0], "income", "member-0", AMOUNT)
        time.sleep(1)
    submit_hold(node, "reserved")
    submit_saved_payment(cluster.members[1][0], "income", "member-0", AMOUNT)
    is_reserved = wait_until(lambda: get_payment(node, "reserved").get("waiting_on") == "release", 4)
    time.sleep(7)
    cluster.ledger.resume()
    response = call_api(node, node.token, "POST", "/v1/payments/reserved/release")
    print(f"the hold was reserved: {bool(is_reserved)}; its release returns {response.body.get('status')}")
    if is_reserved and response.body.get("status") == "refused":
        return "a hold that showed `waiting_on: release` is refused for insufficient_funds"


def reproduce_bug():
    with create_cluster(replica_count=2) as cluster:
        node = cluster.members[0][0]
        submit_saved_payment(node, "whole-balance", "member-1", DEPOSIT)
        violations = [find_refusal_after_deposit(node), find_refusal_after_reservation(cluster, node)]
        return "; ".join(filter(None, violations))


run_reproduction(reproduce_bug)
