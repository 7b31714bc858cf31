# fixed:
# fixed: --lost-ledger
# open: --lost-ledger --both-copies
"""A payment that is refused as `account_closed` is never paid, also if a rollback makes its member forget the closing.

Member 3 is cut off from the others, and only it observes the block that starts its closing. It is restored during an outage of the
ledger, and its client retries the payment. With `--lost-ledger`, the closing window ends first, and the ledger loses its disk.
With `--both-copies` its mirror does too, and it is restored without those blocks. `--control` only restarts member 3.
"""

from support.prelude import *

IS_LEDGER_LOST = "--lost-ledger" in sys.argv


def reproduce_bug() -> str | None:
    cluster = create_cluster(*(["--closing-window", "10s"] if IS_LEDGER_LOST else []))
    *others, payer = cluster.nodes
    proxy = create_ledger_proxy(cluster, others)
    with cluster:
        backup_directory = create_backup(cluster, payer)
        cluster.partition_members([0, 1, 2], [3])
        proxy.mode = "close"
        require_value(
            wait_until(lambda: get_member_status(payer).get("connected_member_count") == 1, 20), "the links close"
        )
        wait_for_next_block(cluster)
        close_account(cluster, 3)
        if IS_LEDGER_LOST:
            require_value(wait_until(lambda: cluster.get_account(3)["status"] == "closed", 40), "the seal times out")
        height = get_ledger_state(cluster)["height"]
        require_value(
            wait_until(lambda: payer.get_node_status().get("ledger_height", 0) > height, 20), "3 observes the closing"
        )
        refusal = payer.submit_payment("invoice", "member-0", 700, wait=5)
        is_refused = refusal.body.get("refusal_reason") == "account_closed"
        require_value(is_refused or "to back up" in str(refusal.body), f"a refusal or 503, got {refusal.body}")
        cluster.ledger.kill()
        payer.kill()
        if not IS_CONTROL:
            payer.replace_disk()
            restore_node(cluster, payer, backup_directory)
        cluster.partition_members()
        payer.start()
        if IS_LEDGER_LOST:
            cluster.ledger.replace_disk()
        if "--both-copies" in sys.argv:
            cluster.ledger.replace_both_copies()
            proxy.mode = "forward"
            result = cluster.run_command("ledger", "restore", "--config", cluster.ledger.config_file, "--members", "4")
            require_value(result.returncode == 0, f"ledger restore: {result.stderr}")
        if IS_LEDGER_LOST or IS_CONTROL:
            proxy.mode = "forward"
            cluster.ledger.start()

        def retry_payment() -> str | None:
            status = payer.submit_payment("invoice", "member-0", 700, wait=2).body.get("status")
            return status if status in ("refused", *PAID_STATUSES) else None

        status = require_value(wait_until(retry_payment, 40), "the retry has a final status")
        if is_refused and status in PAID_STATUSES:
            return f"a payment that was refused as account_closed is {status}"
        return None


run_reproduction(reproduce_bug)
