"""A `kupari ledger restore` whose read of `state` fails once keeps the confirmed credits of the fork in its directory.

The ledger starts from an old copy, and confirms a credit before any node reaches it. The restore's first read of the intact `state`
fails with EIO. The restore is repeated if it fails. --control injects no error.
"""

import os

from support.restore import *


def reproduce_bug() -> str | None:
    with Network(replica_count=1) as network:
        network.wait_for_blocks(2)
        backup_directory = network.back_up_ledger()
        require_value(network.credit_wallet(0, 100, "credit-1").returncode == 0, "the first credit succeeds")
        network.wait_for_blocks(3)
        network.set_ledger_link(range(4), False)
        network.ledger.replace_disk(backup_directory)
        network.ledger.start()
        require_value(network.credit_wallet(1, 700, "credit-2").returncode == 0, "the second credit succeeds")
        network.set_ledger_link(range(4), True)
        require_value(wait_until(lambda: has_exited(network.ledger), 20), "the members stop the ledger")
        network.ledger.kill()
        state_path = os.path.realpath(os.path.join(network.ledger.data_directory, "state"))
        tracer = ["strace", "-f", "-o", os.devnull, "-P", state_path]
        tracer += ["-e", "inject=read:error=EIO:when=1"] * (not IS_CONTROL)
        command = [network.binary, "ledger", "restore", "--config", network.ledger.config_file]
        result = subprocess.run(tracer + command, capture_output=True, text=True, timeout=60, check=False)
        print(f"ledger restore: exit code {result.returncode}: {result.stdout}{result.stderr[-600:]}")
        if result.returncode:
            network.require_restore()
        network.ledger.start()
        network.wait_for_blocks(3)
        wallets = list_account_values(network, "wallet_minor")
        return None if wallets == [100, 700, 0, 0] else f"wallet_minor is {wallets}, expected [100, 700, 0, 0]"


run_reproduction(reproduce_bug)
