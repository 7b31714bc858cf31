"""A ledger restore discards the block that ended a seal, and a payment that this seal saved never settles.

Of seven members, only 0 and 1 lock a payment from 0 to 1. Member 0 closes, and the seal saves the payment. The ledger loses its
disk before members 2 to 6 fetch that block, and is restored while members 0 and 1 are down.
`--control` keeps members 0 and 1 running during the restore.
"""

import subprocess

from support.prelude import *

AMOUNT = 60000


def restore_ledger(cluster):
    cluster.ledger.kill()
    result = subprocess.run(
        [cluster.binary, "ledger", "restore", "--config", cluster.ledger.config_file],
        capture_output=True,
        text=True,
        timeout=60,
        check=False,
    )
    require_value(result.returncode == 0, f"ledger restore: {result.stderr}")
    print_log("restore:", result.stdout.strip())
    cluster.ledger.start()


def reproduce_bug():
    cluster = create_cluster(member_count=7, block_interval="3s")
    (payer, payee), others = cluster.nodes[:2], cluster.nodes[2:]
    proxy = create_ledger_proxy(cluster, others)
    with cluster:
        cluster.partition_members([0, 1], [2, 3, 4, 5, 6])
        time.sleep(0.5)
        require_value(
            payer.submit_payment("sealed", "member-1", AMOUNT, wait=2).body.get("status") == "pending",
            "the payment is pending",
        )
        close_account(cluster, 0)
        # The next block has the locks. The members then send their reports, and the block after that ends the seal.
        start_height = get_ledger_state(cluster)["height"]
        require_value(
            wait_until(lambda: get_ledger_state(cluster)["height"] > start_height, 10), "the ledger produces a block"
        )
        time.sleep(1.8)
        proxy.mode = "close"
        require_value(
            wait_until(lambda: "sealed" in list_received_ids(payee), 15, 0.2),
            f"the seal saves the payment: {payer.get_payment_status('sealed')} {cluster.get_account(0)}",
        )
        print_log("payer:", payer.get_payment_status("sealed"), "payee's saved_minor:", get_saved_balance(payee))
        cluster.ledger.replace_both_copies()
        if not IS_CONTROL:
            payer.kill()
            payee.kill()
        proxy.mode = "forward"
        restore_ledger(cluster)
        wait_until(lambda: get_ledger_state(cluster).get("data", [{}])[0].get("status") == "closed", 30)
        cluster.partition_members()
        payer.start()
        payee.start()
        if wait_until(lambda: cluster.ledger.process.poll() is not None, 12):
            restore_ledger(cluster)
        if wait_for_settlement(cluster.nodes, lambda: get_settled_balances(cluster)[1:2] == [DEPOSIT + AMOUNT], 45):
            return None
        print_log("account of member 0:", cluster.get_account(0))
        return (
            f"a saved payment of {AMOUNT} is not in the settled balances {get_settled_balances(cluster)}; "
            f"the payee's /v1/balance gets {payee.call_api('GET', '/v1/balance').status}, and it waits on: {payee.get_status().get('waiting_on')}"
        )


run_reproduction(reproduce_bug)
