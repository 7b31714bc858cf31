"""A payment that is refused as `account_closed` is not paid by the repeat of that seal after a restore of the ledger.

Member 3 has unsettled inflow, and a pending payment that only member 2 has locked. Its account closes while neither reaches the ledger.
Only member 3 fetches the end of that seal. It gives that block to a restore, and then goes offline. With --control, the ledger keeps its disk.
With --lost-block, member 3 goes offline before the restore, and stays so for a whole closing window.
With --second-restore, members 0 and 1 fetch a restored block, and the restore is repeated. --second-disk-loss also empties the disk before that.
"""

import subprocess

from support import *

AMOUNT = 5_000
IS_BLOCK_LOST = "--lost-block" in sys.argv
IS_DISK_LOST_TWICE = "--second-disk-loss" in sys.argv
IS_RESTORED_TWICE = IS_DISK_LOST_TWICE or "--second-restore" in sys.argv


def reproduce_bug() -> str | None:
    cluster = create_cluster("--challenge-window", "20s", "--closing-window", "10s")
    *others, payer = cluster.nodes
    proxy, payee_proxy, payer_proxy = (create_ledger_proxy(cluster, it) for it in (others[:2], others[2:], [payer]))
    with cluster:
        submit_saved_payment(others[0], "inflow", "member-3", AMOUNT)
        require_value(wait_for_settlement([payer], lambda: get_ledger_state(cluster)["checkpoint_height"]), "accepted")
        subprocess.run([find_example("seal_tool"), "request-seal", others[0].config_file], check=True, timeout=20)
        # No checkpoint follows this stored cut, so the payer's node does not replace it after the next seal.
        require_value(
            wait_until(lambda: get_member_status(others[0]).get("next_sequence", 0) > 8_000_000, 20), "the seal ends"
        )
        require_value(wait_until(pathlib.Path(payer.data_directory, "ledger-cut").exists, 20), "the cut is stored")
        cluster.partition_members([0, 1], [2, 3])
        require_value(
            wait_until(lambda: get_member_status(payer).get("connected_member_count") == 2, 20), "the links close"
        )
        payer.submit_payment("refused", "member-2", AMOUNT, wait=1)
        require_value(wait_until(lambda: payer.get_payment_status("refused") == "pending", 10), "it is pending")
        payee_proxy.mode = payer_proxy.mode = "close"
        close_account(cluster, 3)
        cluster.partition_members([0, 1], [2], [3])
        height = get_ledger_state(cluster)["height"]
        require_value(
            wait_until(lambda: others[0].get_node_status().get("ledger_height", 0) >= height, 20), "0 sees the closing"
        )
        proxy.mode = "close"
        require_value(wait_until(lambda: cluster.get_account(3)["status"] == "closed", 40), "the seal times out")
        payer_proxy.mode = "forward"
        require_value(wait_until(lambda: payer.get_payment_status("refused") == "refused", 20), "it is refused")
        cluster.ledger.kill()
        if not IS_CONTROL:
            cluster.ledger.replace_disk()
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
                cluster.ledger.replace_disk()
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
