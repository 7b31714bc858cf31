# fixed:
# fixed: --abstainer
"""Repeating `kupari ledger restore` stops an active payer for a whole closing window while one member is offline.

The chain of member 0 was sealed once, and it pays again. Member 3 is offline, and the ledger loses its disk. The restore
runs twice, with no start of the ledger in between. With --abstainer, member 3 is restored from a backup instead and runs.
With --control, the restore runs once.
"""

from support.byzantine_script import request_seal
from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster:
        payer, other = cluster.nodes[0], cluster.nodes[3]
        submit_saved_payment(payer, "before-seal", "member-1", 1)
        request_seal(payer.config_file)
        require_value(
            wait_until(lambda: get_member_status(payer).get("next_sequence", 0) > 8_000_000, 20), "the seal ends"
        )
        submit_saved_payment(payer, "after-seal", "member-1", 1)
        require_value(
            wait_for_settlement([payer], lambda: get_settled_balances(cluster)[0] == DEPOSIT - 2), "both settle"
        )
        backup_directory = create_backup(cluster, other)
        other.kill()
        cluster.ledger.replace_disk()
        if "--abstainer" in sys.argv:
            restore_node(cluster, other, backup_directory)
            other.start()
        for _ in range(1 if IS_CONTROL else 2):
            result = cluster.run_command("ledger", "restore", "--config", cluster.ledger.config_file)
            require_value(result.returncode == 0, f"ledger restore: {result.stderr}")
            print_log(result.stdout.strip())
        cluster.ledger.start()
        time.sleep(4)
        submit_saved_payment(cluster.nodes[1], "unrelated", "member-2", 1)
        if wait_until(lambda: payer.submit_payment("after-restore", "member-1", 1, wait=2).status == 201, 25, 0.5):
            return None
        return f"50 blocks after the restore, member 0 cannot pay, and waits on {payer.get_status()['waiting_on']}"


run_reproduction(reproduce_bug)
