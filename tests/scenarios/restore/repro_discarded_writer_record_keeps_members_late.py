# open:
"""A late member follows the restored chain once its lost deposit is repeated (docs/ledger-restore.md).

Members 0 and 2 are trios, and 1 and 3 are pairs. One node of each stops, so the pairs write alone. Member 0 deposits.
Both copies of the ledger are lost, and the restore sees only the stopped nodes. Member 0's nodes then repeat the deposit.
With --control, every member is a trio, so the discarded blocks have no writer record.
"""

from support.restore import *

AMOUNT = 500_000
sys.argv.append("--stale-disks")


def list_stalls(network):
    stalls = {node.name: node.get_status().get("settlement_stall") for node in network.nodes}
    return {name: stall for name, stall in stalls.items() if stall}


def reproduce_bug():
    with Network(replica_count=3 if IS_CONTROL else None) as network:
        standby_nodes = select_standby_nodes(network)
        require_value(network.credit_wallet(0, AMOUNT, "credit-1").returncode == 0, "the credit succeeds")
        network.wait_for_blocks(2)
        for node in standby_nodes:
            node.kill()
        require_value(network.deposit_funds(0, AMOUNT, "deposit-1").returncode == 0, "the deposit succeeds")
        network.wait_for_blocks(6)
        restore_ledger_from_nodes(network, standby_nodes)
        # Step 5 of the procedure. It changes nothing if the nodes have repeated the deposit.
        require_value(network.deposit_funds(0, AMOUNT, "deposit-1").returncode == 0, "the repeated deposit succeeds")
        network.wait_for_blocks(4)
        if wait_until(lambda: not list_stalls(network), 15, 1):
            return None
        stalls = list_stalls(network)
        require_value(any("has discarded block" in stall for stall in stalls.values()), f"a late member, got {stalls}")
        return f"nodes {list(stalls)} do not follow the ledger: {next(iter(stalls.values()))}"


run_reproduction(reproduce_bug)
