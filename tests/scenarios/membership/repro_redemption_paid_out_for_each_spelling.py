"""The issuer pays out once for each member and id whose redemption has succeeded, and the wallet falls by as much (docs/ledger.md, "Wallets").

A member with 100.00 in its wallet sends three requests for 100.00, whose ids differ in their bytes and are canonically equivalent.
The issuer follows the manual, and keeps the `member` and `id` that each successful command prints.
With --control, the three ids are equal.
"""

from support.founded_network import *

IDS = ["payout-\u00c5"] * 3 if IS_CONTROL else ["payout-\u00c5", "payout-\u212b", "payout-A\u030a"]


def reproduce_bug():
    with Network() as network:
        firm, issuer_options, payouts = network[0], network.list_issuer_options(), {}
        network.require_command(
            "ledger", "credit", *issuer_options, "--member", firm.name, "--amount", "100.00", "--id", "wire-1"
        )
        for index, redemption_id in enumerate(IDS):
            request_file = network.directory / f"request-{index}.json"
            result = firm.run_command(
                "member", "redeem", "--amount", "100.00", "--id", "placeholder", "--output", request_file
            )
            require_value(result.returncode == 0, f"member redeem: {result.stderr}")
            # The member writes the request, so a check of --id in its own command does not protect the issuer.
            request = json.loads(request_file.read_text())
            request["request"]["action"]["redeem"]["id"] = redemption_id
            request_file.write_text(json.dumps(request))
            network.run_command(
                "member", "sign", request_file, "--genesis", network.genesis_file, "--owner-key", firm.key_file, "--yes"
            )
            result = network.run_command("ledger", "redeem", request_file, *issuer_options, "--yes", "--json")
            print_log(result.returncode, ascii(result.stdout.strip()), result.stderr.strip())
            if result.returncode == 0:
                answer = json.loads(result.stdout)
                payouts[answer["member"], answer["id"]] = int(answer["amount_minor"])
        require_value(payouts, "the first redemption succeeds")
        debit = 10_000 - int(network.get_account(firm)["wallet_minor"])
        if sum(payouts.values()) != debit:
            return f"the issuer pays out {sum(payouts.values())} minor units for {len(payouts)} ids, but the wallet fell by {debit}"


run_reproduction(reproduce_bug)
