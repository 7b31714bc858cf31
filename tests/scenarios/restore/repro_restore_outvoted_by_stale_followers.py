# fixed:
# fixed: --stale-disks
# open: --stale-disks --without-operator
"""`kupari ledger restore` keeps the blocks that every member has acted on.

One follower of each member cannot reach the ledger. Member 3 closes, its funds are released, and every member has the statement.
The ledger loses its disk while the other nodes are down. The operator runs `kupari ledger restore` without options, and again once
all nodes are back with intact disks. No member has acted on a block of the new chain by then. With --control, the followers reach the ledger.
With --stale-disks, the followers are stopped instead, so that the first restore discards those blocks. The members must report that,
and the operator then repeats the procedure, except with --without-operator.
"""

from support.restore import *


def reports_discarded_block(nodes):
    return any("has discarded block" in str(node.get_status().get("settlement_stall")) for node in nodes)


def reproduce_bug():
    with Network() as network:
        leaders, standby_nodes = [network.find_leader(member) for member in range(4)], select_standby_nodes(network)
        submit_saved_payment(leaders[0], "earlier", 1, 100)
        network.wait_for_blocks(2)
        isolate_standby_nodes(standby_nodes)
        require_value(
            network.run_member_command(leaders[3], "close", "--yes").returncode == 0, "member 3 starts closing"
        )
        require_value(
            wait_until(
                lambda: list_account_values(network, "wallet_minor")[3] and all(map(list_statements, leaders)), 20
            ),
            "the release is in a statement",
        )
        network.wait_for_blocks(4)
        account = network.get_account(3)
        restore_ledger_from_nodes(network, standby_nodes)
        if "--stale-disks" in sys.argv and "--without-operator" not in sys.argv:
            if not wait_until(lambda: all(map(reports_discarded_block, network.members)), 60):
                return f"a member does not report the discarded block: {[node.get_status() for node in leaders]}"
            network.ledger.replace_both_copies()
            network.require_restore("--discard-forks")
            network.ledger.start()
        wait_for_settlement(leaders, lambda: list_account_values(network, "settled_minor")[1] > OPENING_DEPOSIT, 10)
        for index in range(2):
            leaders[0].submit_payment(f"later-{index}", "member-1", 100, wait=5)
            leaders[0].call_api("POST", "/v1/settlements")
            network.wait_for_blocks(6)
        for node in network.nodes:
            list_statements(node)
        time.sleep(1)
        restored_account = network.get_account(3)
        changes = {
            field: (account[field], restored_account[field])
            for field in ("status", "wallet_minor", "settled_minor")
            if account[field] != restored_account[field]
        }
        if changes:
            return f"the restore changed the account of member 3: {changes}; nodes that exited: {[node.name for node in network.nodes if has_exited(node)]}"


run_reproduction(reproduce_bug)
