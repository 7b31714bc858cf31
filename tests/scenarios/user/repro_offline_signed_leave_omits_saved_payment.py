"""`member leave --output` submits no checkpoint, so the leaver's balance is released without a payment that it has made.

m0 pays m1, and the payment is saved. Every node then stops for one closing window. m0 leaves with the manual's three
commands for an offline owner key. The seal omits the payment, and m0 gets the amount back in its wallet.
--control leaves with `member leave --owner-key`, which submits the node's checkpoint first. The outage is the same.
"""

from support.founded_network import DEPOSIT, IS_CONTROL, Network, print_log, require_value, run_reproduction, wait_until

AMOUNT = 400_000


def reproduce_bug():
    with Network(closing_window="12s") as network:
        payer, payee = network[0], network[1]
        payer.separate_owner_key()
        payer.require_payment("invoice", "m1", AMOUNT)
        require_value(wait_until(lambda: "invoice" in payee.list_received_ids(), 10), "the payee has the payment")
        for firm in network.firms.values():
            firm.stop()
        if IS_CONTROL:
            payer.require_owner_command("leave", "--yes")
        else:
            request_file, genesis = network.directory / "request.json", ["--genesis", network.genesis_file]
            network.require_command(
                "member", "leave", "--yes", "--config", payer.nodes[0].config_file, "--output", request_file
            )
            network.require_command(
                "member", "sign", request_file, *genesis, "--owner-key", payer.owner_key_file, "--yes"
            )
            network.require_command("member", "submit", request_file, *genesis, "--ledger-url", network.ledger_url)
        require_value(
            wait_until(lambda: network.get_account(payer)["status"] == "closed", 40, 0.5), "the account is closed"
        )
        for firm in network.firms.values():
            firm.start()
        is_settled = wait_until(lambda: int(network.get_account(payee)["settled_minor"]) == DEPOSIT + AMOUNT, 12, 0.5)
        result = payee.run_command("settle")
        print_log("settle:", result.returncode, (result.stdout + result.stderr).strip())
        is_settled = is_settled or wait_until(
            lambda: int(network.get_account(payee)["settled_minor"]) == DEPOSIT + AMOUNT, 5, 0.5
        )
        wallet = int(network.get_account(payer)["wallet_minor"])
        print_log(
            "the payer's wallet:", wallet, "the payee's settled balance:", network.get_account(payee)["settled_minor"]
        )
        if not is_settled:
            require_value(wallet >= DEPOSIT, "the ledger has released the amount to the payer")
            return f"the saved payment of {AMOUNT} never settles, and the payer's wallet has its whole deposit"


run_reproduction(reproduce_bug)
