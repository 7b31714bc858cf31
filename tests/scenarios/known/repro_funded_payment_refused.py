# fixed:
# fixed: --no-fault
# fixed: --paused
"""A scheduled payment is refused as `insufficient_funds`, although its funds were confirmed before it was due.

The member is down from before the deposit until the payment is due. The ledger's responses take `--delay` seconds (default 0.1).
With `--paused`, the member is paused instead, the funds are a saved incoming payment, and the ledger has no delay.
`--control` makes the payment due only after the member has returned.
With `--no-fault`, a payment follows each of 20 deposits at once; its control waits until the balance shows the deposit.
"""

from support.client_calls import *


def reproduce_bug():
    is_paused = "--paused" in sys.argv
    cluster = create_cluster(replica_count=2)
    proxy = create_ledger_proxy(cluster, cluster.members[0])
    with cluster:
        node, due_time = cluster.members[0][0], time.time() + 8
        response = node.submit_payment(
            "rent",
            "member-1",
            2 * DEPOSIT,
            on_insufficient_funds="refuse",
            process_after=format_time(due_time + 10 * IS_CONTROL),
        )
        require_value(response.status == 202, "the payment is queued")
        time.sleep(0.5)
        if is_paused:
            for sibling in cluster.members[0]:
                sibling.pause()
            submit_saved_payment(cluster.members[2][0], "top-up", "member-0", DEPOSIT)
        else:
            kill_member(cluster, 0)
            require_value(cluster.submit_deposit(0, DEPOSIT, "top-up"), "the deposit is confirmed")
        require_value(time.time() < due_time, "the funds arrive before the due time")
        time.sleep(due_time + 1 - time.time())
        proxy.delay = float(get_argument("--delay", 0 if is_paused else 0.1))
        for sibling in cluster.members[0]:
            sibling.resume()
        start_member(cluster, 0)
        require_value(
            wait_until(lambda: node.get_payment_status("rent") in PAID_STATUSES + ("refused",), 30),
            "the payment finishes",
        )
        payment = get_payment(node, "rent")
        if payment["status"] == "refused":
            time.sleep(2)
            return f"{payment['amount_minor']} is refused as {payment['refusal_reason']}, with saved_minor {get_saved_balance(node)}"


def reproduce_without_fault():
    with create_cluster(replica_count=2) as cluster:
        node, statuses, balance = cluster.members[0][0], [], DEPOSIT
        for index in range(20):
            require_value(cluster.submit_deposit(0, 100, f"top-up-{index}"), "the deposit is confirmed")
            balance += 100
            if IS_CONTROL:
                wait_until(lambda: get_saved_balance(node) == balance, 5)
            statuses.append(
                node.submit_payment(
                    f"rent-{index}", "member-1", balance, wait=10, on_insufficient_funds="refuse"
                ).body.get("status")
            )
            require_value(statuses[-1] in ("saved", "refused"), "the payment finishes")
            balance = 0 if statuses[-1] == "saved" else balance
        if "refused" in statuses:
            return (
                f"{statuses.count('refused')} of 20 payments are refused after `kupari deposit` confirmed their funds"
            )


run_reproduction(reproduce_without_fault if "--no-fault" in sys.argv else reproduce_bug)
