"""A ledger restore executes every credit of a discarded fork again, or reports that it cannot.

Members 0 to 2 cannot reach the ledger while the issuer makes 1,100 credits. The ledger loses its disk, and is restored while
member 3 is offline. Member 3 returns and stops the ledger, and the operator restores it again. With --control, there are 1,000 credits.
"""

from support.restore import *

CREDIT_COUNT = 1_000 if IS_CONTROL else 1_100


def reproduce_bug():
    with Network(block_interval="100ms") as network:
        network.wait_for_blocks(4)
        network.set_ledger_link(range(3), False)
        submit_credits(network, [f"wire-{index}" for index in range(CREDIT_COUNT)])
        network.wait_for_blocks(10)
        kill_member(network, 3)
        network.ledger.replace_disk()
        network.set_ledger_link(range(3), True)
        network.require_restore()
        network.ledger.start()
        network.wait_for_blocks(40)
        for node in network.members[3]:
            node.start()
        require_value(wait_until(lambda: has_exited(network.ledger), 15), "member 3 stops the ledger")
        network.ledger.kill()
        result = require_value(network.restore_ledger(), "the second restore ends")
        if result.returncode != 0 and "--forget-ids" in result.stderr:
            return None
        require_value(result.returncode == 0, f"the second restore succeeds, got {result.stderr[-300:]}")
        network.ledger.start()
        network.wait_for_blocks(10)
        wallet = list_account_values(network, "wallet_minor")[1]
        if wallet != CREDIT_COUNT:
            return f"the wallet has {wallet} of {CREDIT_COUNT} credits, and the restore printed {result.stdout!r}"


run_reproduction(reproduce_bug)
