"""A credit that the ledger confirms has moved its funds, also after a crash and a later restore. Needs strace.

The ledger is killed while it commits the block of a credit, so that command fails. It restarts, is backed up, executes another
credit, loses its disk, and is restored from the backup. The issuer then repeats the first credit with its id.
With --control, the first command fails because the ledger is already down.
"""

from support.restore import *


def reproduce_bug():
    with Network(replica_count=1) as network:
        tracer = network.ledger.kill() if IS_CONTROL else kill_ledger_at_sync(network, "transfers")
        require_value(network.credit_wallet(0, 50_000, "wire-1", timeout=3).returncode != 0, "the first attempt fails")
        network.ledger.kill()
        if tracer:
            tracer.wait()
        network.ledger.start()
        network.wait_for_blocks(3)
        backup_directory = network.back_up_ledger()
        require_value(network.credit_wallet(1, 700, "wire-2").returncode == 0, "another credit succeeds")
        network.wait_for_blocks(6)
        network.ledger.replace_both_copies(backup_directory)
        network.require_restore()
        network.ledger.start()
        result = network.credit_wallet(0, 50_000, "wire-1")
        wallet = list_account_values(network, "wallet_minor")[0]
        if wallet != 50_000:
            return f"the repeated credit of 50000 exits with {result.returncode}, but wallet_minor is {wallet}"


run_reproduction(reproduce_bug)
