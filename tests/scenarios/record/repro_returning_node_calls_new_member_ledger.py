"""A returning node names a firm that has joined "ledger" in events and payments, so a client books a payment twice.

The node returns with an empty disk while the ledger is down. Until it has caught up, it forwards calls to its
leader, and translates the account numbers in the answers with its own, old list of members.
With `--absence`, it keeps its disk, but was down during the admission. With `--keep-ledger`, the ledger stays up.
`--control` has the same faults, but the counterparty is a founder.
"""

import collections
import concurrent.futures
import sys

from record_cluster import Cluster, require_value, run_reproduction, wait_until

JOINER, AMOUNT = 4, 70000


def pay_member(node, payment_id, payee, amount):
    body = {"id": payment_id, "payee": payee, "amount_minor": str(amount)}
    require_value(
        wait_until(lambda: node.call_api("POST", "/v1/payments?wait=5s", body).status == 201, 60),
        f"{payment_id} is saved",
    )


def book_events(booked, events):
    """Applies the rule of docs/api.md, "Booking every amount once", to incoming payments."""
    for event in events:
        if event["type"] == "payment.received":
            booked[event["data"]["payer"]] = max(booked[event["data"]["payer"]], int(event["data"]["total_minor"]))


def read_first_answers(node, paths):
    """Returns the first 200 response of `node` for each of `paths`."""

    def read_path(path):
        return require_value(
            wait_until(lambda: (it := node.call_api("GET", path)).status == 200 and it.body, 60, 0.002),
            "the node answers",
        )

    with concurrent.futures.ThreadPoolExecutor(len(paths)) as pool:
        return list(pool.map(read_path, paths))


def reproduce_bug(is_control):
    is_wiped, other = "--absence" not in sys.argv, 3 if is_control else JOINER
    with Cluster([10**9] * 4, [2] * 5, ["--block-interval", "500ms"], has_proxies=False) as cluster:
        (sibling, returning_node), name = cluster.members[0], f"member-{other}"
        if not is_wiped:
            returning_node.kill()
        cluster.start_joiner(JOINER, cluster.admit_joiner(JOINER))
        counterparty = cluster.members[other][0]
        pay_member(counterparty, "first", "member-0", AMOUNT)
        pay_member(sibling, "outgoing", name, 5)
        returning_node.kill()
        # The more history the node has to copy, the longer it lacks the name. This is 25 s of the peak load.
        for index in range(15):
            rows = [
                {"id": f"leg-{index}-{row}", "payee": "member-1", "amount_minor": "1", "memo": "m" * 140}
                for row in range(10000)
            ]
            sibling.call_api("POST", "/v1/payments/bulk?wait=30s", {"payments": rows}, 60)
        if "--keep-ledger" not in sys.argv:
            cluster.ledger.kill()
        for _ in range(10 if is_wiped else 1):
            if is_wiped:
                returning_node.replace_disk()
            returning_node.start()
            page, payment = read_first_answers(returning_node, ["/v1/events?limit=20", "/v1/payments/outgoing"])
            book_events(booked := collections.Counter(), page["data"])
            print("first page books:", dict(booked), "and the payment to", name, "has the payee", payment["payee"])
            if name not in booked:
                break
        require_value(booked, "the first page has the payment")
        pay_member(counterparty, "second", "member-0", 1)
        while booked[name] <= AMOUNT:
            path = f"/v1/events?limit=10000&wait=5s&after={page['next_cursor']}"
            page = require_value(
                wait_until(lambda: (it := sibling.call_api("GET", path, timeout=30).body).get("data") and it, 60),
                "the feed continues",
            )
            book_events(booked, page["data"])
        if booked.total() != AMOUNT + 1 or payment["payee"] != name:
            return f"the member received {AMOUNT + 1}, and its client books {dict(booked)}; a payment to {name} has the payee {payment['payee']!r}"


run_reproduction(reproduce_bug)
