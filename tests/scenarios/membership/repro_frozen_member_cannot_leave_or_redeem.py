# fixed:
# fixed: --destroyed
"""The owner key alone closes the account, and a redemption needs only the owner and the issuer (docs/membership.md, docs/ledger.md).

The owner freezes the node key, as the runbook says for a stolen key, and then leaves and redeems its wallet.
With --destroyed, the member leaves first, and destroys its node key, as assumption 11 of docs/fault-model.md says. It then redeems.
With --control, the node key is neither frozen nor destroyed.
"""

from support.founded_network import *

IS_DESTROYED = "--destroyed" in sys.argv


def reproduce_bug():
    with Network((1, 1, 1, 1, 1), closing_window="8s") as network:
        firm, failures = network[4], []
        firm.separate_owner_key()
        firm.require_payment("earlier", "m0", 500)
        if not IS_CONTROL and not IS_DESTROYED:
            firm.require_owner_command("freeze")
        result = firm.run_owner_command("leave", "--yes")
        if result.returncode != 0:
            failures.append(f"member leave: {result.stderr.strip()}")
            network.cast_votes([network[index] for index in range(4)], "evict", firm.name)
        expected_wallet = DEPOSIT - 500 + BOND
        is_paid_out = wait_until(lambda: int(network.get_account(firm)["wallet_minor"]) == expected_wallet, 60, 0.5)
        require_value(is_paid_out, "the balance and the bond reach the wallet")
        firm.stop()
        if not IS_CONTROL and IS_DESTROYED:
            (firm.nodes[0].directory / "member.key").unlink()
        request_file, amount = network.directory / "payout.json", "%d.%02d" % divmod(expected_wallet, 100)
        result = firm.run_command("member", "redeem", "--amount", amount, "--id", "payout", "--output", request_file)
        if result.returncode != 0:
            failures.append(f"member redeem: {result.stderr.strip()}")
        else:
            network.require_command(
                "member",
                "sign",
                request_file,
                "--genesis",
                network.genesis_file,
                "--owner-key",
                firm.owner_key_file,
                "--yes",
            )
            network.require_command("ledger", "redeem", request_file, *network.list_issuer_options(), "--yes")
        for failure in failures:
            print_log(failure)
        if failures:
            wallet = network.get_account(firm)["wallet_minor"]
            return f"{len(failures)} of the owner's commands failed although it has the owner key; {wallet} minor units stay in the wallet"


run_reproduction(reproduce_bug)
