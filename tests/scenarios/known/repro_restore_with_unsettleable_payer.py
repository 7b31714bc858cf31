# fixed:
# fixed: --at-once
# fixed: --backup
"""A restore of the ledger stops all settlement if one payer has saved payments that cannot settle.

Member 1 pays, and that settles. A seal of member 0 then times out without a payment that member 1 has spent, as docs/ledger.md
allows. Payments between members 2 and 3 still settle. After a restore of the ledger, they do not.
With --backup, the restore has a backup from before the first settlement. With --control, the ledger only restarts.
With --at-once, the ledger is lost as soon as a node has fetched the first block after the seal.
"""

from support.prelude import *


def reproduce_bug():
    cluster = create_cluster("--closing-window", "10s")
    proxy = create_ledger_proxy(cluster, cluster.nodes)
    with cluster:
        nodes, ledger, backup_directory = cluster.nodes, cluster.ledger, None

        def settle_payment(payer, payment_id, timeout):
            expected = get_settled_balances(cluster)[2] + 5
            submit_saved_payment(nodes[payer], payment_id, "member-2", 5)
            return wait_for_settlement(nodes, lambda: get_settled_balances(cluster)[2] == expected, timeout)

        if "--backup" in sys.argv:
            ledger.kill()
            backup_directory = shutil.copytree(ledger.data_directory, cluster.root_directory + "/ledger-backup")
            ledger.start()
            require_value(wait_until(lambda: get_settled_balances(cluster), 10), "the ledger answers")
        require_value(settle_payment(1, "earlier", 15), "the first payment settles")
        time.sleep(2)
        proxy.mode = "close"
        submit_saved_payment(nodes[0], "omitted", "member-1", 60000)
        submit_saved_payment(nodes[1], "onward", "member-3", DEPOSIT + 10000)
        close_account(cluster, 0)
        require_value(wait_until(lambda: cluster.get_account(0)["status"] == "closed", 30), "the seal times out")
        closed_height = get_ledger_state(cluster)["height"]
        proxy.mode = "forward"
        if "--at-once" in sys.argv:

            def has_fetched_seal() -> bool:
                return any(node.get_node_status().get("ledger_height", 0) >= closed_height for node in nodes)

            require_value(wait_until(has_fetched_seal, 15, 0.005), "a node fetches a block after the seal")
        else:
            require_value(cluster.wait_until_ready(nodes[1:], 30), "members 1 to 3 are ready")
            require_value(settle_payment(3, "before-restore", 15), "an unrelated payment settles before the restore")
        ledger.kill()
        if not IS_CONTROL:
            ledger.replace_both_copies(backup_directory)
            result = cluster.run_command("ledger", "restore", "--config", ledger.config_file)
            require_value(result.returncode == 0, f"ledger restore: {result.stderr}")
        ledger.start()
        require_value(wait_until(lambda: get_settled_balances(cluster), 10), "the ledger answers")
        if settle_payment(3, "after-restore", 22):
            return None
        print_log("settlement_stall:", nodes[2].get_status().get("settlement_stall"))
        result = cluster.run_command("settle", "--config", nodes[2].config_file, "--timeout", "5s")
        print_log("settle --config:", result.stderr.strip())
        return "a saved payment from member 3 to member 2 has not settled two closing windows after the restore"


run_reproduction(reproduce_bug)
