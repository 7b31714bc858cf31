# fixed:
# fixed: --spent
"""A member recovers from a restart, also after a seal has omitted a payment that it holds.

Member 0 pays member 1 while member 3 is offline. No node reaches the ledger during the closing window of member 0, so the seal
omits that payment, as documented. Member 0 leaves, member 3 returns, and member 2, which is no party to the payment, restarts
with its intact disk. `--control` ends the partition before the window does.
With `--spent`, member 1 has spent the omitted amount, and member 3 must still recover on its return.
"""

from support.prelude import *

IS_SPENT = "--spent" in sys.argv


def reproduce_bug():
    cluster = create_cluster("--closing-window", "16s")
    proxy = create_ledger_proxy(cluster, cluster.nodes)
    with cluster:
        payer, payee, bystander, absent_node = cluster.nodes
        absent_node.kill()
        submit_saved_payment(payer, "omitted", "member-1", 700)
        if IS_SPENT:
            submit_saved_payment(payee, "spent", "member-2", DEPOSIT + 700)
        proxy.mode = "close"
        time.sleep(1)
        close_account(cluster, 0)
        if IS_CONTROL:
            proxy.mode = "forward"
        require_value(wait_until(lambda: cluster.get_account(0)["status"] == "closed", 40), "member 0 is closed")
        payer.kill()
        proxy.mode = "forward"
        absent_node.start()
        is_ready = cluster.wait_until_ready([payee, bystander, absent_node], 30)
        if IS_SPENT and not is_ready and "lock reports" in str(absent_node.get_status().get("waiting_on")):
            return "30 s after its return, member 3 still waits on lock reports"
        require_value(is_ready, "members 1 to 3 are ready")
        submit_saved_payment(bystander, "before", "member-3", 5)
        bystander.kill()
        bystander.start()
        if wait_until(lambda: bystander.submit_payment("after", "member-3", 5, wait=2).status == 201, 45, 0.5):
            return None
        status = absent_node.submit_payment("other", "member-1", 5, wait=5).body.get("status")
        return (
            f"45 s after its restart, member 2 waits on {bystander.get_status().get('waiting_on')!r}, its balance gets "
            f"{bystander.call_api('GET', '/v1/balance').status}, and a payment of member 3 stays {status}"
        )


run_reproduction(reproduce_bug)
