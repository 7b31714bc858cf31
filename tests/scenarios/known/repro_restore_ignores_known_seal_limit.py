# open:
"""A repeated seal pays no refused payment if the restore has a view with the outflow at which that seal ended.

Member 3 closes with a payment that only member 2 has locked, and only member 3 fetches the end of that seal. The ledger is restored
without it. It then presents that block to a second restore, which discards it as a fork, and goes offline. With --online-payer, it stays online.
With --control, it presents the block to the first restore.
"""

from support.operator_commands import *
from support.reseal import refuse_locked_payment

IS_FORK = not IS_CONTROL


def restore_ledger(cluster: Cluster, member_count: int) -> None:
    options = ["--config", cluster.ledger.config_file, "--members", str(member_count)]
    result = cluster.run_command("ledger", "restore", *options)
    require_value(result.returncode == 0, f"ledger restore: {result.stderr}")
    print("ledger restore:", " / ".join(result.stdout.splitlines()))


def reproduce_bug() -> str | None:
    cluster = create_cluster("--challenge-window", "20s", "--closing-window", "14s")
    *others, payer = cluster.nodes
    proxy, payee_proxy, payer_proxy = (create_ledger_proxy(cluster, it) for it in (others[:2], others[2:], [payer]))
    with cluster:
        refuse_locked_payment(cluster, proxy, payee_proxy, payer_proxy)
        cluster.ledger.replace_disk()
        if IS_FORK:
            payer_proxy.mode = "close"
        proxy.mode = payee_proxy.mode = "forward"
        restore_ledger(cluster, 3 if IS_FORK else 4)
        height = (others[0] if IS_FORK else payer).get_node_status()["ledger_height"]
        payee_proxy.mode = payer_proxy.mode = "close"
        cluster.ledger.start()
        require_value(
            wait_until(lambda: all(it.get_node_status().get("ledger_height", 0) > height + 2 for it in others[:2]), 20),
            f"members 0 and 1 fetch block {height + 3}",
        )
        cluster.ledger.kill()
        payee_proxy.mode = payer_proxy.mode = "forward"
        restore_ledger(cluster, 3)
        if "--online-payer" not in sys.argv:
            payer.kill()
        cluster.partition_members()
        cluster.ledger.start()
        if wait_until(lambda: get_saved_balance(others[2]) > DEPOSIT, 28):
            print("status at the payer:", payer.get_payment_status("refused"))
            return f"the refused payment is paid: its payee has saved_minor {get_saved_balance(others[2])}"
        require_value(get_saved_balance(others[2]) == DEPOSIT, f"member 2 has saved_minor {DEPOSIT}")
        return None


run_reproduction(reproduce_bug)
