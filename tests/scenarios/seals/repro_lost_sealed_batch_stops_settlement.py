# fixed:
# fixed: --both-copies
# open: --both-copies --lost-cut
# fixed: --both-copies --lost-cut --stop-survivor
"""Payments settle after the ledger loses its disk, also if no member has the batch that a settled seal executed.

Member 3 of 4 is Byzantine. While only one node of member 0 runs, it closes and gives the seal a batch that no member has seen. That batch
settles. The ledger then loses its disk without a backup, and the node loses its file `ledger-cut`.
With --both-copies, the mirror loses its disk instead of the node that file, and the ledger is restored.
With --lost-cut, that file is lost too. --stop-survivor then keeps member 0 down during the restore, as docs/ledger-restore.md says.
"""

from support.prelude import get_settled_balances, wait_for_settlement
from support.seals import *

PAYER, DEPOSIT, AMOUNT = 3, 100_000, 700
OPTIONS = f"--replicas 2 --block-interval 300ms --closing-window 6s --deposit {DEPOSIT}".split()
TIMEOUT_SECONDS = int(get_argument("--timeout", 10))


def reproduce_fault() -> str | None:
    with ByzantineCluster(4, 1, OPTIONS) as cluster:
        survivor = cluster.nodes[0]
        skip = cluster.open_chain(PAYER)
        cluster.send_command("submit_checkpoint", sender=PAYER, batch=skip)
        for node in cluster.nodes:
            node.kill()
        survivor.start()
        batch = cluster.send_command("sign_batch", payer=PAYER, batch=skip, payments=[[0, AMOUNT]])
        cluster.send_command("close_account", sender=PAYER)
        cluster.send_command("submit_locks", sender=PAYER, batch=skip, locks=[batch])
        require_value(wait_until(lambda: get_settled_balances(cluster)[0] > DEPOSIT, 60), "the batch settles")
        wait_for_blocks(cluster, 3)
        survivor.kill()
        if "--both-copies" in sys.argv:
            cluster.ledger.replace_both_copies()
        else:
            cluster.ledger.replace_disk()
        if "--both-copies" not in sys.argv or "--lost-cut" in sys.argv:
            os.remove(os.path.join(survivor.data_directory, "ledger-cut"))
        for node in cluster.nodes:
            if node.member != 0 or "--stop-survivor" not in sys.argv:
                node.start()
        if "--both-copies" in sys.argv:
            options = ["--members", "2"] if "--stop-survivor" in sys.argv else []
            command = [cluster.binary, "ledger", "restore", "--config", cluster.ledger.config_file, *options]
            try:
                result = subprocess.run(command, capture_output=True, text=True, timeout=40, check=False)
            except subprocess.TimeoutExpired:
                return "ledger restore does not end within 40 s"
            require_value(result.returncode == 0, f"ledger restore: {result.stderr}")
        cluster.ledger.start()
        if "--stop-survivor" in sys.argv:
            is_ready = wait_until(lambda: cluster.ledger.call_api("GET", "/readyz").status == 200, 30)
            require_value(is_ready, "the restored ledger is ready")
            wait_for_blocks(cluster, 10)
            for node in cluster.members[0]:
                node.start()
        require_value(cluster.wait_until_ready(cluster.members[1], 60), "member 1 is ready")
        submit_saved_payment(cluster.members[1][0], "unrelated", "member-2", 5)
        if not wait_for_settlement(
            cluster.nodes, lambda: DEPOSIT + 5 in get_settled_balances(cluster), TIMEOUT_SECONDS
        ):
            return f"a payment between two other members does not settle within {TIMEOUT_SECONDS} s"
        return None


run_reproduction(reproduce_fault)
