# fixed: --unrelated-only
# open:
"""A seal that ends with the closing window omits a saved payment, and settlement then stops for everyone.

Member 0 pays member 1, which spends that money. No node reaches the ledger during the closing window of member 0.
Afterwards member 2 pays member 3 from its own deposit. `--control` ends the partition before the window does.
`--unrelated-only` requires only that this last payment settles.
"""

from support.prelude import *


def reproduce_bug():
    cluster = create_cluster("--closing-window", "16s")
    proxy = create_ledger_proxy(cluster, cluster.nodes)
    with cluster:
        nodes = cluster.nodes
        submit_saved_payment(nodes[0], "first", "member-1", 60000)
        submit_saved_payment(nodes[1], "onward", "member-2", DEPOSIT + 10000)
        proxy.mode = "close"
        time.sleep(1)
        close_account(cluster, 0)
        if IS_CONTROL:
            proxy.mode = "forward"
        wait_until(lambda: cluster.get_account(0)["status"] == "closed", 40)
        proxy.mode = "forward"
        cluster.wait_until_ready(nodes[1:], 30)
        submit_saved_payment(nodes[2], "unrelated", "member-3", 5)
        expected = [50000, 2 * DEPOSIT + 10000 - 5, DEPOSIT + 5]
        checked_count = 1 if "--unrelated-only" in sys.argv else 3
        if wait_for_settlement(
            nodes, lambda: get_settled_balances(cluster)[-checked_count:] == expected[-checked_count:], 30
        ):
            return None
        print_log("account of member 0:", cluster.get_account(0))
        for node in nodes:
            print_log(
                node.name, "saved_minor:", get_saved_balance(node), "warnings:", node.get_status().get("warnings")
            )
        return f"settled balances of members 1 to 3 are {get_settled_balances(cluster)[1:]}, expected {expected}"


run_reproduction(reproduce_bug)
