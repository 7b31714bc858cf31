# fixed:
# open: --lost-block
"""A payment that is refused as `account_closed` is not paid by the repeat of that seal after a restore of the ledger.

Member 3 has unsettled inflow, and a pending payment that only member 2 has locked. Its account closes while neither reaches the ledger.
Only member 3 fetches the end of that seal. It gives that block to a restore, and then goes offline. With --control, the ledger keeps its disk.
With --lost-block, member 3 goes offline before the restore, and stays so for a whole closing window.
With --second-restore, members 0 and 1 fetch a restored block, and the restore is repeated. --second-disk-loss also empties the disk before that.
"""

from support.prelude import *
from support.reseal import refuse_locked_payment

IS_BLOCK_LOST = "--lost-block" in sys.argv
IS_DISK_LOST_TWICE = "--second-disk-loss" in sys.argv
IS_RESTORED_TWICE = IS_DISK_LOST_TWICE or "--second-restore" in sys.argv


def reproduce_bug() -> str | None:
    cluster = create_cluster("--challenge-window", "20s", "--closing-window", "10s")
    *others, payer = cluster.nodes
    proxy, payee_proxy, payer_proxy = (create_ledger_proxy(cluster, it) for it in (others[:2], others[2:], [payer]))
    with cluster:
        refuse_locked_payment(cluster, proxy, payee_proxy, payer_proxy)
        cluster.ledger.kill()
        if not IS_CONTROL:
            cluster.ledger.replace_both_copies()
        if IS_BLOCK_LOST:
            payer.kill()
        proxy.mode = payee_proxy.mode = "forward"
        options = ["--config", cluster.ledger.config_file, "--members", "3" if IS_BLOCK_LOST else "4"]
        result = cluster.run_command("ledger", "restore", *options)
        require_value(result.returncode == 0, f"ledger restore: {result.stderr}")
        height = 0 if IS_BLOCK_LOST else payer.get_node_status()["ledger_height"]
        payer.kill()
        if IS_RESTORED_TWICE:
            payee_proxy.mode = "close"
            cluster.ledger.start()
            require_value(
                wait_until(lambda: all(it.get_node_status().get("ledger_height", 0) > height for it in others[:2]), 20),
                "members 0 and 1 fetch a restored block",
            )
            cluster.ledger.kill()
            if IS_DISK_LOST_TWICE:
                cluster.ledger.replace_both_copies()
            payee_proxy.mode = "forward"
            result = cluster.run_command("ledger", "restore", "--config", cluster.ledger.config_file)
            require_value(result.returncode == 0, f"second ledger restore: {result.stderr}")
        cluster.ledger.start()
        require_value(wait_until(lambda: get_settled_balances(cluster), 20), "the ledger answers")
        end_height = get_ledger_state(cluster)["height"] + (80 if IS_BLOCK_LOST or IS_RESTORED_TWICE else 16)

        def has_verdict() -> bool:
            return get_saved_balance(others[2]) > DEPOSIT or get_ledger_state(cluster).get("height", 0) > end_height

        require_value(wait_until(has_verdict, 90), f"the ledger passes block {end_height}")
        if (balance := get_saved_balance(others[2])) > DEPOSIT:
            return f"the refused payment is paid: its payee has saved_minor {balance}"
        return None


run_reproduction(reproduce_bug)
