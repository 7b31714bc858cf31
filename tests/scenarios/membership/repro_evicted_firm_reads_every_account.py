# open:
"""Only the members, the issuer and the operator can read the ledger (docs/ledger.md, "Running it", and docs/limits.md).

The members evict m4, and its bond returns. m0 then pays m1, and m4 runs `kupari ledger accounts`.
With --control, m4 uses a key that was never admitted.
"""

from support.founded_network import *


def reproduce_bug():
    with Network((1, 1, 1, 1, 1), closing_window="6s", settlement_interval="1s") as network:
        former_member = network[4]
        network.cast_votes([network[index] for index in range(4)], "evict", "m4")
        require_value(
            wait_until(lambda: network.get_account(former_member)["bond_minor"] == "0", 60, 0.5), "the bond returns"
        )
        former_member.stop()
        network[0].require_payment("later", "m1", 12_345)
        expected_balance = str(DEPOSIT + 12_345)
        require_value(
            wait_until(lambda: network.get_account(network[1])["settled_minor"] == expected_balance, 30),
            "the payment settles",
        )
        key_file = former_member.key_file
        if IS_CONTROL:
            network.generate_key(key_file := network.directory / "outsider.key")
        result = network.run_command(
            "ledger",
            "accounts",
            "--json",
            "--genesis",
            network.genesis_file,
            "--key-file",
            key_file,
            "--ledger-url",
            network.ledger_url,
        )
        print_log("ledger accounts:", result.returncode, result.stderr.strip())
        if expected_balance in result.stdout:
            return "an evicted firm without a bond reads the other members' current balances, and nobody can revoke its key"


run_reproduction(reproduce_bug)
