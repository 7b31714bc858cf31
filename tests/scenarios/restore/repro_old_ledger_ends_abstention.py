# fixed:
# fixed: --both-copies
"""A member that `kupari restore` has rolled back abstains, whatever a ledger that has lost blocks answers.

The honest member 2 endorses a payment of member 3, loses its disks, and is restored from a backup. Meanwhile the ledger is started once
from an old copy of its directory. With --both-copies its mirror is empty, so it exits, and gets its latest directory back.
Member 3 then spends the same funds again. An earlier, completed restore of member 1 has made every head name a block that the old copy lacks.
With --control, the old copy is never started. With --no-proxy, every node reaches the old ledger as soon as it listens.
"""

from support.double_spend import *


def reproduce_bug():
    with Network(replica_count=get_option("--replicas", 3)) as network:
        honest_nodes = network.members[2]
        old_directory = network.back_up_ledger()
        network.wait_for_blocks(20)
        restore_member(network, 1, create_backup(network, network.members[1][0]))
        require_value(
            wait_until(
                lambda: (
                    list_events(network.members[1][0], "member.rolled_back")
                    and get_abstained_payer_count(network.members[1][0]) == 0
                ),
                30,
            ),
            "the abstention of member 1 ends",
        )
        time.sleep(2)
        backup_directory = create_backup(network, honest_nodes[0])
        payer_copies = make_first_payment(network)

        network.ledger.kill()
        kill_member(network, 2)
        restart_payer(network, payer_copies)
        for node in honest_nodes:
            node.replace_disk()
            restore_node(network, node, backup_directory)
            node.start()
        require_value(wait_until(lambda: get_abstained_payer_count(honest_nodes[0]), 20), "member 2 abstains")
        if not IS_CONTROL:
            latest_directory = shutil.copytree(
                network.ledger.data_directory, os.path.join(network.root_directory, "latest-ledger")
            )
            has_lost_mirror = "--both-copies" in sys.argv
            (network.ledger.replace_both_copies if has_lost_mirror else network.ledger.replace_disk)(old_directory)
            time.sleep(4)
            network.set_ledger_link([0, 1, 3], "--no-proxy" in sys.argv)
            network.ledger.start()
            wait_until(lambda: has_exited(network.ledger) or get_abstained_payer_count(honest_nodes[0]) == 0, 6)
            network.set_ledger_link([0, 1, 3], True)
            if has_lost_mirror:
                require_value(wait_until(lambda: has_exited(network.ledger), 10), "the old ledger exits")
                network.ledger.replace_both_copies(latest_directory)
        network.ledger.start()
        network.wait_for_blocks(6)
        return make_second_payment(network)


run_reproduction(reproduce_bug)
