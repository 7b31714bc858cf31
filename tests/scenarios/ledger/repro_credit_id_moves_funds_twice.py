"""A credit id never moves funds twice. The issuer repeats one id with another --member. With --control, with the same one."""

from support.ledger_network import *


def reproduce_fault():
    with Network(replica_count=1) as network:
        require_value(network.credit_wallet(0, 50_000, "wire-1").returncode == 0, "the first credit succeeds")
        print("exit code with another amount:", network.credit_wallet(0, 50_001, "wire-1").returncode)
        print("exit code of the repeat:", network.credit_wallet(0 if IS_CONTROL else 1, 50_000, "wire-1").returncode)
        wallets = [int(account["wallet_minor"]) for account in network.get_accounts()["data"]]
        if sum(wallets) != 50_000:
            return f"the id wire-1 of 50000 minor units credited the wallets with {wallets}"


run_reproduction(reproduce_fault)
