"""A hold with `on_insufficient_funds: refuse` reserves its funds, shows `waiting_on: release`, and is then refused.

Its funds arrive while the member asks the network whether it has missed any. That check lasts 5 s while the ledger is down.
`--control` lets the funds arrive before the hold is submitted.
"""

import time

from record_cluster import Cluster, require_value, run_reproduction, wait_until

AMOUNT = 5000
HOLD = {"id": "hold", "payee": "member-2", "amount_minor": str(AMOUNT), "hold": True, "on_insufficient_funds": "refuse"}


def reproduce_bug(is_control):
    with Cluster([1, 10**9, 1, 1], [2] * 4, ["--block-interval", "1s"], has_proxies=False) as cluster:
        node, customer = cluster.members[0][0], cluster.members[1][0]

        def get_balance(name):
            return int(node.call_api("GET", "/v1/balance").body[name + "_minor"])

        def send_funds():
            body = {"id": "funds", "payee": "member-0", "amount_minor": str(AMOUNT)}
            require_value(
                customer.call_api("POST", "/v1/payments?wait=20s", body, 30).status == 201, "the funds are saved"
            )
            require_value(wait_until(lambda: get_balance("saved") > AMOUNT, 20), "the funds arrive")

        cluster.ledger.kill()
        if is_control:
            send_funds()
        print("submission:", node.call_api("POST", "/v1/payments", HOLD).body)
        if not is_control:
            send_funds()
        is_reserved = wait_until(
            lambda: node.call_api("GET", "/v1/payments/hold").body.get("waiting_on") == "release", 4
        )
        require_value(is_reserved and get_balance("held") == AMOUNT, "the hold reserves its funds")
        time.sleep(8)
        release = node.call_api("POST", "/v1/payments/hold/release").body
        print("release:", release)
        if release.get("status") == "refused":
            return f"a hold that had reserved its {AMOUNT} is refused as {release['refusal_reason']}, while {get_balance('available')} is available"
        require_value(release.get("status") in ("queued", "pending", "saved"), "the release is answered")


run_reproduction(reproduce_bug)
