"""A `kupari ledger restore` that is killed and repeated keeps the confirmed credits of the fork in its directory.

The ledger starts from an old copy, and confirms a credit before any node reaches it. The restore gets SIGKILL between its writes of
`transfers/0` and `state`, and is repeated. --control does not kill it.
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
        if not IS_CONTROL:
            directory = os.path.realpath(os.path.join(network.ledger.data_directory, "transfers"))
            tracer = ["strace", "-f", "-o", os.devnull, "-P", directory, "-e", "inject=fsync:signal=KILL"]
            command = [network.binary, "ledger", "restore", "--config", network.ledger.config_file]
            result = subprocess.run(tracer + command, capture_output=True, timeout=60, check=False)
            require_value(result.returncode == -9, f"the restore gets SIGKILL, got {result}")
        network.require_restore()
        network.ledger.start()
        network.wait_for_blocks(3)
        wallets = list_account_values(network, "wallet_minor")
        return None if wallets == [100, 700, 0, 0] else f"wallet_minor is {wallets}, expected [100, 700, 0, 0]"


run_reproduction(reproduce_bug)
