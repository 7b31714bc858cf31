# fixed:
# fixed: --running
"""Only the members, the issuer and the operator can read the ledger (docs/ledger.md, "Running it", and docs/limits.md).

The members evict m4, and its bond returns. m0 then pays m1, and m4 runs `kupari ledger accounts`, which must show only m4.
With --running, m4's node keeps running, and must get the statement of that return. It must then get no further block, and no message but its own receipts.
"""

from support.founded_network import *


def reproduce_bug():
    with Network((1, 1, 1, 1, 1), block_ms=250, closing_window="6s", settlement_interval="1s") as network:
        former_member = network[4]
        network.cast_votes([network[index] for index in range(4)], "evict", "m4")
        require_value(
            wait_until(lambda: network.get_account(former_member)["bond_minor"] == "0", 60, 0.5), "the bond returns"
        )
        if "--running" in sys.argv:
            return check_running_node(network, former_member.nodes[0])
        former_member.stop()
        network[0].require_payment("later", "m1", 12_345)
        expected_balance = str(DEPOSIT + 12_345)
        require_value(
            wait_until(lambda: network.get_account(network[1])["settled_minor"] == expected_balance, 30),
            "the payment settles",
        )
        result = network.run_command(
            "ledger",
            "accounts",
            "--json",
            "--genesis",
            network.genesis_file,
            "--key-file",
            former_member.key_file,
            "--ledger-url",
            network.ledger_url,
        )
        print_log("ledger accounts:", result.returncode, result.stderr.strip())
        if expected_balance in result.stdout:
            return "an evicted firm without a bond reads the other members' current balances, and nobody can revoke its key"
        if result.returncode != 0 or json.loads(result.stdout)["data"] != [network.get_account(former_member)]:
            return f"an evicted firm cannot read its own wallet: {result.stdout}"


def list_received_counters(node):
    """Returns the metrics of the bytes that `node` has received from other members, except for its own receipts."""
    status, body = node.call_api("GET", "/metrics")
    lines = body["text"].splitlines() if status == 200 else []
    counters = {it for it in lines if "peer_received_bytes_total{" in it and not re.search("receipt_(page|query)", it)}
    return require_value(counters, "the node counts the bytes from other members")


def check_running_node(network, node):
    def is_excluded():
        ledger_height, status = network.get_accounts()["height"], node.get_status()
        connected_count = (status.get("member_status") or {}).get("connected_member_count")
        return connected_count == 0 and status["node"]["ledger_height"] + 40 < ledger_height

    if not wait_until(is_excluded, 90):
        return f"the node of an evicted firm without a bond still gets blocks or batches: {node.get_status()}"
    excluded_height = network.get_accounts()["height"]
    get_height = lambda index: network[index].nodes[0].get_status().get("node", {}).get("ledger_height", 0)
    require_value(wait_until(lambda: min(map(get_height, range(4))) > excluded_height, 30), "every member follows")
    counters = list_received_counters(node)
    for index in range(4):
        network[index].require_payment("later", f"m{(index + 1) % 4}", 12_345)
    if increased_counters := list_received_counters(node) - counters:
        return f"the node of an evicted firm without a bond still gets messages: {sorted(increased_counters)}"
    statements = node.call_api("GET", "/v1/statements")[1]["data"]
    if all(statement["bond_minor"] != "0" for statement in statements):
        return f"no statement shows the return of the bond: {statements}"


run_reproduction(reproduce_bug)
