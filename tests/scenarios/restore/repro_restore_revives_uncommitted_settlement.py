"""Every member's statement describes a committed block, also after a crash and a later restore. Needs strace.

The ledger is killed while it commits a settlement, and is backed up before its restart. It later loses its disk, and is restored
from that backup. Member 1, the payee, is down until then. With --control, the ledger is killed between two blocks.
"""

from support.restore import *


def reproduce_bug():
    with Network(replica_count=1, challenge_window="4s") as network:
        payer, payee = network.nodes[:2]
        submit_saved_payment(payer, "payment", 1, 100)
        time.sleep(1)
        payee.kill()
        require_value(network.run_member_command(payer, "settle").returncode == 0, "the checkpoint is accepted")
        if not IS_CONTROL:
            kill_ledger_at_sync(network, "settlements").wait(20)
        backup_directory = network.back_up_ledger()
        require_value(wait_until(lambda: list_statements(payer), 20, 0.5), "the payer has the statement")
        network.wait_for_blocks(6)
        network.ledger.replace_both_copies(backup_directory)
        network.require_restore()
        network.ledger.start()
        start_member(network, 1)
        network.wait_for_blocks(16)
        blocks = [
            {
                statement["number"]: (statement["settled_at"], statement["block_digest"])
                for statement in list_statements(node)
            }
            for node in (payer, payee)
        ]
        for number in blocks[0].keys() & blocks[1].keys():
            if blocks[0][number] != blocks[1][number]:
                return f"statement {number} has settled_at and block_digest {blocks[0][number]} for the payer, but {blocks[1][number]} for the payee"


run_reproduction(reproduce_bug)
