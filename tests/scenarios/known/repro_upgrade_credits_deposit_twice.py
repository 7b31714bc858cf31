"""A client that follows the balance from a cursor of 0.1.0 must not get an event for a deposit that this balance includes.

Needs KUPARI_OLD_BINARY. A second deposit, which the member is down for, needs its event. `--control` omits the first.
"""

from support.operator_commands import *


def reproduce_bug():
    options = ["--replicas", "1", "--block-interval", "500ms", "--deposit", str(DEPOSIT)]
    with Cluster(os.environ["KUPARI_OLD_BINARY"], options=options) as cluster:
        node, balance = cluster.nodes[0], DEPOSIT if IS_CONTROL else DEPOSIT + 777
        require_value(IS_CONTROL or cluster.submit_deposit(0, 777, "observed"), "the first deposit succeeds")
        require_value(wait_until(lambda: get_saved_balance(node) == balance, 30), f"saved_minor is {balance}")
        cursor = node.call_api("GET", "/v1/balance").body["cursor"]
        stop_server(node)
        require_value(cluster.submit_deposit(0, 11, "unobserved"), "the second deposit succeeds")
        upgrade_servers(cluster, [cluster.ledger] + cluster.nodes)
        require_value(wait_until(lambda: get_saved_balance(node) == balance + 11, 60), "member 0 has both deposits")
        events = node.call_api("GET", f"/v1/events?after={cursor}").body["data"]
        amounts = [int(event["data"]["amount_minor"]) for event in events if event["type"] == "account.deposited"]
        if amounts != [11]:
            return f"the client computes {balance + sum(amounts)}, but saved_minor is {balance + 11}"


run_reproduction(reproduce_bug)
