# fixed:
# fixed: --ledger-clock
"""Members whose clocks are behind and that cannot reach the ledger save a payment of released funds.

Members 0 to 2 are cut off from the ledger and member 3, and their clocks are set back by 8 days. Member 0 closes its account, and gets its deposit when
the closing window ends. Then it pays the same deposit to member 1.
`--control` keeps the clocks correct. `--clock-count N` sets back only the first N clocks.
`--ledger-clock` instead starts the ledger with a clock that is 8 days ahead, and keeps every member's clock correct.
"""

from support.prelude import *


def reproduce_bug():
    cluster = create_cluster("--closing-window", "16s")
    payer, payee = cluster.nodes[:2]
    proxy = create_ledger_proxy(cluster, cluster.nodes[:3])
    offset_files = [start_with_faketime(cluster, node) for node in cluster.nodes[:3]]
    is_ledger_clock_wrong = "--ledger-clock" in sys.argv and not IS_CONTROL
    start_with_faketime(cluster, cluster.ledger, "+8d" if is_ledger_clock_wrong else "+0")
    with cluster:
        for offset_file in offset_files[
            : 0 if IS_CONTROL or is_ledger_clock_wrong else int(get_argument("--clock-count", 3))
        ]:
            set_clock_offset(offset_file, "-8d")
        proxy.mode = "close"
        cluster.partition_members([0, 1, 2], [3])
        time.sleep(1)
        close_account(cluster, 0)
        require_value(
            wait_until(lambda: int(cluster.get_account(0)["withdrawn_minor"]) == DEPOSIT, 60), "the deposit is released"
        )
        print_log("released; waiting_on:", [node.get_status().get("waiting_on") for node in cluster.nodes])
        response = payer.submit_payment("after-release", "member-1", DEPOSIT, wait=10)
        is_saved = wait_until(lambda: "after-release" in list_received_ids(payee), 5, 0.5) or response.status == 201
        print_log(
            "payment:", response.status, response.body.get("status"), "payee's saved_minor:", get_saved_balance(payee)
        )
        for offset_file in offset_files:
            set_clock_offset(offset_file, "+0")
        proxy.mode = "forward"
        cluster.partition_members()
        if is_saved and not wait_for_settlement(cluster.nodes, lambda: get_settled_balances(cluster)[1] == 2 * DEPOSIT):
            return (
                f"a payment of {DEPOSIT} was saved after the same funds were released; settled balances are "
                f"{get_settled_balances(cluster)}, and the payee's saved_minor is {get_saved_balance(payee)}"
            )


run_reproduction(reproduce_bug)
