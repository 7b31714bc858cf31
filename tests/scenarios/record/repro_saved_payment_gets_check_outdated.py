# fixed:
# fixed: --rollback
# fixed: --rollback --receipt-backup
"""The unchanged repeat of a saved payment with `check_version` gets the permanent 409 `check_outdated`.

That error means that the id is new and that nothing was submitted. By default the repeat reaches a paused former leader,
whose state lacks the payment. With `--rollback` it is a withdrawal whose id the member has lost with its disks.
`--control` sends the repeat without `check_version`.
"""

import concurrent.futures
import sys
import time

from record_cluster import Cluster, require_value, run_reproduction, wait_until

ROUND_COUNT, OBSERVATION_SECONDS = 8, 30


def find_leader(nodes):
    return next((it for it in nodes if (it.get_status().get("node") or {}).get("leading")), None)


def pay_checked(node, payment_id, amount, payee="member-1"):
    """Returns the path and the body of a saved payment with a `check_version`."""
    body = {"id": payment_id, "payee": payee, "amount_minor": str(amount)}
    check = wait_until(
        lambda: it.body if (it := node.call_api("POST", "/v1/payment-checks", {"payments": [body]})).status == 200 else None, 20
    )
    path = "/v1/payments?wait=5s&check_version=" + require_value(check, "the check succeeds")["check_version"]
    require_value(wait_until(lambda: node.call_api("POST", path, body).status == 201, 20), "the payment is saved")
    return path, body


def repeat_after_rollback(cluster, is_control):
    nodes = cluster.members[0]
    path, body = pay_checked(nodes[0], "withdrawal-1", 500, "ledger")
    for node in nodes:
        node.replace_disk()
    for node in nodes:
        node.start()

    def is_answer(response):
        """Returns whether `response` says more than that the member is starting."""
        return response.status != 0 and (response.status != 503 or "forgot" in response.body["detail"])

    def submit_repeat():
        return nodes[0].call_api("POST", "/v1/payments" if is_control else path, body)

    responses = [require_value(wait_until(lambda: it if is_answer(it := submit_repeat()) else None, 30), "the repeat is answered")]
    # A later repeat must not get the 409 either.
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        time.sleep(0.5)
        responses += filter(is_answer, [submit_repeat()])
    assert all(it.status in (200, 201, 202, 409, 503) for it in responses), f"unexpected status in {responses}"
    return responses


def repeat_on_former_leaders(cluster, is_control):
    nodes, responses = cluster.members[0], []
    for index in range(ROUND_COUNT):
        require_value(wait_until(lambda: all(it.is_ready() for it in nodes), 30), "every node is ready")
        leader = require_value(find_leader(nodes), "a node leads")
        leader.pause()
        successor = require_value(wait_until(lambda: find_leader(nodes), 20), "a sibling takes over")
        path, body = pay_checked(successor, f"invoice-{index}", 500 + index)
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            repeat = pool.submit(leader.call_api, "POST", "/v1/payments" if is_control else path, body)
            time.sleep(0.1)
            leader.resume()
        responses.append(repeat.result())
    return responses


def reproduce_bug(is_control):
    # Without a copy, the withdrawal's id stays forgotten.
    settings = "receipt_backup_count = 0\n" if "--rollback" in sys.argv and "--receipt-backup" not in sys.argv else ""
    with Cluster([10**6] * 4, [3, 2, 2, 2], ["--block-interval", "500ms"], has_proxies=False, settings=settings) as cluster:
        responses = (repeat_after_rollback if "--rollback" in sys.argv else repeat_on_former_leaders)(cluster, is_control)
        print("repeats:", [(it.status, it.body.get("code") or it.body["status"], it.body.get("waiting_on")) for it in responses])
        if errors := [it.body for it in responses if it.status == 409]:
            return f"{len(errors)} of {len(responses)} repeats of a saved payment get {errors[0]}"


run_reproduction(reproduce_bug)
