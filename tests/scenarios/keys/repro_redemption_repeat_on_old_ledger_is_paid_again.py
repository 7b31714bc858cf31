# fixed:
"""While the ledger runs the release of format version 8, `ledger redeem` tells the issuer to pay out one request twice.

The request's id is not in normalization form C. This release's command runs twice with the same file, and prints
`is_repeat: false` both times. The wallet is debited once. --control uses the id's normal form.
"""

import json

from support.founded_network import IS_CONTROL, print_log, require_value, run_reproduction, wait_until
from support.upgrade_network import NEW_BINARY, OLD_BINARY, UpgradeNetwork, run_client


def reproduce_bug():
    with UpgradeNetwork() as network:
        firm, request_file = network[0], network.directory / "payout.json"
        withdrawal = run_client(OLD_BINARY, firm.nodes[0], "withdraw", "--amount", "10", "--id", "withdrawal")
        require_value(withdrawal.returncode == 0, "the withdrawal is saved")
        require_value(firm.run_command("settle").returncode == 0, "the firm settles")
        require_value(
            wait_until(lambda: network.get_account(firm)["wallet_minor"] == "1000", 30), "the wallet is funded"
        )
        redemption_id = "\u00e9" if IS_CONTROL else "e\u0301"
        firm.require_owner_command("redeem", "--amount", "1", "--id", redemption_id, "--output", request_file)
        sign_options = ["--genesis", network.genesis_file, "--owner-key", firm.key_file, "--yes"]
        network.require_command("member", "sign", request_file, *sign_options)
        network.binary = NEW_BINARY
        command = ["ledger", "redeem", request_file, *network.list_issuer_options(), "--yes", "--json"]
        results = [network.run_command(*command) for _ in range(2)]
        flags = [json.loads(result.stdout)["is_repeat"] for result in results if result.returncode == 0]
        print_log("is_repeat:", flags, "wallet:", network.get_account(firm)["wallet_minor"])
        return "the issuer is told twice to pay out one redemption" if flags.count(False) > 1 else None


run_reproduction(reproduce_bug)
