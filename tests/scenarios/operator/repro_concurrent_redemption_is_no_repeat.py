"""A repeat of `kupari ledger redeem` "takes nothing, and says so (`"is_repeat": true`)" (docs/ledger.md).

The issuer runs the command twice for one request, 0.5 s apart and within one block interval. With --control, the second
command starts after the first has ended.
"""

from support.founded_network import *


def reproduce_bug():
    with Network(block_ms=4000, closing_window="600s") as network:
        firm, request_file, issuer_options = network[0], network.directory / "payout.json", network.list_issuer_options()
        network.require_command("ledger", "credit", *issuer_options, "--member", "m0", "--amount", "10", "--id", "wire-1")
        firm.require_owner_command("redeem", "--amount", "4", "--id", "payout-7", "--output", request_file)
        network.require_command("member", "sign", request_file, "--genesis", network.genesis_file, "--owner-key", firm.key_file, "--yes")

        def execute_redemption(delay):
            time.sleep(delay)
            return json.loads(network.require_command("ledger", "redeem", request_file, *issuer_options, "--yes", "--json"))

        with ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:
            results = list(executor.map(execute_redemption, [0, 0.5]))
        print_log(results)
        require_value(network.get_account(firm)["wallet_minor"] == "600", "the wallet was debited once")
        if not any(it["is_repeat"] for it in results):
            return "the wallet was debited once, but both commands report is_repeat = false and ask for a payout"
        if all(it["is_repeat"] for it in results):
            return "the wallet was debited, but both commands report is_repeat = true, so nobody pays out"


run_reproduction(reproduce_bug)
