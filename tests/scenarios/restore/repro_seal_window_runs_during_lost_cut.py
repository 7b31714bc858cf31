"""A seal loses no saved payment while every endorser runs and reaches the ledger.

Member 2 pays member 3 its deposit and part of its inflow. A ledger restore discards a deposit that member 0 has spent, so
the restored ledger rejects every checkpoint until that deposit is repeated. Member 2 closes. After one closing window it
runs `kupari settle` on an old copy of its directory, and member 0 repeats the deposit three blocks later.
With --control, both happen before the closing window ends.
"""

from support.restore import *

CLOSING_WINDOW_BLOCKS = 120


def reproduce_bug():
    with Network(block_interval="250ms", closing_window=f"{CLOSING_WINDOW_BLOCKS // 4}s") as network:
        leaders = [network.find_leader(member) for member in range(4)]
        submit_saved_payment(leaders[1], "settled", 3, 100)
        require_value(
            wait_for_settlement(
                leaders, lambda: list_account_values(network, "settled_minor")[3] > OPENING_DEPOSIT, 20
            ),
            "the first payment settles",
        )
        network.wait_for_blocks(8)
        old_config_file = set_data_directory(
            leaders[2].config_file, leaders[2].config_file + ".old", create_backup(network, leaders[2])
        )
        submit_saved_payment(leaders[1], "inflow", 2, 1_000)
        submit_saved_payment(leaders[2], "before-closing", 3, OPENING_DEPOSIT + 1_000)
        require_value(network.credit_wallet(0, 700, "credit-1").returncode == 0, "the credit succeeds")
        network.wait_for_blocks(2)
        standby_nodes = select_standby_nodes(network)
        for node in standby_nodes:
            node.ledger_proxy.set_connected(False)
        require_value(network.deposit_funds(0, 700, "deposit-1").returncode == 0, "the deposit succeeds")
        submit_saved_payment(leaders[0], "spends-deposit", 1, OPENING_DEPOSIT + 700)
        restore_ledger_from_nodes(network, standby_nodes)

        require_value(
            network.run_member_command(leaders[2], "close", "--yes").returncode == 0, "member 2 starts closing"
        )
        network.wait_for_blocks(4 if IS_CONTROL else CLOSING_WINDOW_BLOCKS + 4)
        print("account of member 2 before the first checkpoint:", network.get_account(2))
        result = network.run_command(
            "settle", "--config", old_config_file, "--ledger-url", network.ledger_url, "--timeout", "20s"
        )
        print("settle from the old copy:", result.returncode, (result.stdout + result.stderr).strip())
        network.wait_for_blocks(2)
        require_value(network.deposit_funds(0, 700, "deposit-1").returncode == 0, "the repeated deposit succeeds")
        expected = 2 * OPENING_DEPOSIT + 1_100
        if wait_for_settlement(leaders, lambda: list_account_values(network, "settled_minor")[3] == expected, 25):
            return None
        result = network.run_member_command(leaders[3], "settle")
        print("settle --config of member 3:", result.returncode, (result.stdout + result.stderr).strip())
        print("/readyz:", [node.call_api("GET", "/readyz").body.get("detail", "ready") for node in leaders])
        return (
            f"member 3 has saved_minor {get_saved_balance(leaders[3])}, but settled_minor {list_account_values(network, 'settled_minor')[3]}; "
            f"the ledger released {list_account_values(network, 'wallet_minor')[2]} to member 2, which had spent it"
        )


run_reproduction(reproduce_bug)
