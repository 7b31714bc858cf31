# fixed:
"""A ledger that no other member has reached since its start may run from two old copies. It must not end an abstention.

The ledger restarts while only the restored member 2 reaches it. That member relays its blocks, so every payer can name them.
Once the others reach the ledger again, the abstention must end.
"""

from support.restore import *


def reproduce_bug():
    with Network(replica_count=1) as network:
        node = network.members[2][0]
        network.wait_for_blocks(2)
        backup_directory = create_backup(network, node)
        network.ledger.kill()
        network.set_ledger_link([0, 1, 3], False)
        node.kill()
        node.replace_disk()
        restore_node(network, node, backup_directory)
        node.start()
        require_value(wait_until(lambda: get_abstained_payer_count(node), 60), "member 2 abstains")
        network.ledger.start()
        if wait_until(lambda: get_abstained_payer_count(node) == 0, 8):
            return "the abstention has ended, although nothing shows that the ledger has its latest block"
        network.set_ledger_link([0, 1, 3], True)
        if not wait_until(lambda: get_abstained_payer_count(node) == 0, 60):
            return f"every member reaches the ledger, but member 2 waits on {node.get_status().get('waiting_on')!r}"


run_reproduction(reproduce_bug)
