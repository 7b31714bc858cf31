"""A start from an old copy must not change the statements.

The ledger uses `settlement_directory`. It is started from an old copy of `data_directory`, refills from its mirror,
and produces blocks before a node reaches it. Member 1 was down meanwhile. With --control, the old copy is not started.
"""

from support.ledger_network import *


def reproduce_fault():
    network = Network(challenge_window="5s")
    settlement_directory = os.path.join(network.root_directory, "settlements")
    os.mkdir(settlement_directory)
    with open(network.ledger.config_file, "a") as config_file:
        config_file.write(f'settlement_directory = "{settlement_directory}"\n')
    with network:
        ledger, payer, payee = network.ledger, network.members[0][0], network.members[1][0]
        submit_saved_payment(payer, "payment-1", 1, 100)
        require_value(network.credit_wallet(1, 70_000, "credit-1").returncode == 0, "the credit succeeds")
        for node in network.members[1]:
            node.kill()
        require_value(network.run_member_command(payer, "settle").returncode == 0, "the checkpoint is accepted")
        backup_directory = network.back_up_ledger()
        require_value(network.deposit_funds(1, 70_000, "deposit-1").returncode == 0, "the deposit succeeds")
        expected = require_value(wait_until(lambda: list_statements(payer), 20), "statement 1 appears")[0]
        if not IS_CONTROL:
            network.set_ledger_link(range(4), False)
            ledger.replace_disk(backup_directory)
            ledger.start()
            time.sleep(8)
            network.set_ledger_link(range(4), True)
        for node in network.members[1]:
            node.start()
        statements = require_value(wait_until(lambda: list_statements(payee), 30), "member 1 has a statement")
        settled_balance = network.get_account(1)["settled_minor"]
        if (statements[0]["block_digest"], statements[-1]["closing_minor"]) != (
            expected["block_digest"],
            settled_balance,
        ):
            return (
                f"member 1 closes at {statements[-1]['closing_minor']}, but the ledger has {settled_balance}; statement 1 has "
                f"block_digest {statements[0]['block_digest'][:8]} for the payee and {expected['block_digest'][:8]} for the payer"
            )


run_reproduction(reproduce_fault)
