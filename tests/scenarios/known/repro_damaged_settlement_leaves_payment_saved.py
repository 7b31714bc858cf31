# fixed:
# fixed: --halt
# fixed: --upgrade
# open: --halt --lost-cuts
"""A payment that the ledger has settled becomes `settled`, also if the ledger's file of that settlement is corrupt.

Member 0 is down while its payment settles. One byte of the settlement's file is inverted, and member 0 returns. Several
settlement intervals pass. With `--ledger-link`, member 0 only loses its link to the ledger, and every member then requests
checkpoints. With `--upgrade`, member 0 stays up under 0.1.0 (KUPARI_OLD_BINARY) and reports `settled`, and the network is
upgraded after the corruption. `--halt` adds to `--ledger-link` a double spend that halts the ledger before the corruption.
`--lost-cuts` corrupts the files of the cuts instead. `--control` leaves the file unchanged.
"""

from support.operator_commands import *

WINDOW_BLOCK_COUNT = 10


def halt_ledger(cluster: Cluster) -> None:
    """Members 2 and 3 sign two conflicting payments of member 3, from two copies of their disks."""
    copies = {member: cluster.copy_disks(member)[0] for member in (2, 3)}
    for payee in (0, 1):
        for member in copies:
            kill_member(cluster, member)
        cluster.partition_members([1 - payee], [payee, 2, 3])
        for member, copy in copies.items():
            if payee == 1:
                cluster.nodes[member].replace_disk(copy, is_volume_snapshot=True)
            cluster.nodes[member].start()
        require_value(cluster.wait_until_ready(cluster.nodes[2:], 30), "members 2 and 3 are ready")
        submit_saved_payment(cluster.nodes[3], "conflict", f"member-{payee}", DEPOSIT)
        require_value(wait_until(lambda: "conflict" in list_received_ids(cluster.nodes[payee]), 30), "it is received")
    cluster.partition_members()
    require_value(wait_until(lambda: get_ledger_state(cluster)["is_halted"], 60), "the ledger halts")


def reproduce_bug():
    options = ["--replicas", "1", "--deposit", str(DEPOSIT), "--block-interval", "500ms"]
    options += ["--challenge-window", f"{WINDOW_BLOCK_COUNT // 2}s", "--settlement-interval", "10s"]
    is_halted, is_upgrade = "--halt" in sys.argv, "--upgrade" in sys.argv
    is_link_fault = is_halted or "--ledger-link" in sys.argv
    cluster = Cluster(os.environ["KUPARI_OLD_BINARY"] if is_upgrade else None, options=options)
    payer, payee = cluster.nodes[:2]
    proxy = create_ledger_proxy(cluster, [payer])
    with cluster:
        submit_saved_payment(payer, "invoice", "member-1", 700)
        require_value(wait_until(lambda: get_saved_balance(payee) == DEPOSIT + 700, 30), "member 1 has the payment")
        if is_link_fault:
            proxy.mode = "close"
        elif not is_upgrade:
            payer.kill()
        require_value(
            wait_for_settlement([payee], lambda: get_settled_balances(cluster)[1:2] == [DEPOSIT + 700], 60),
            "the ledger settles the payment",
        )
        if is_upgrade:
            require_value(wait_until(lambda: payer.get_payment_status("invoice") == "settled", 20), "0.1.0 settles")
        if is_halted:
            halt_ledger(cluster)
        pattern = "settlements/*.cut" if "--lost-cuts" in sys.argv else "settlements/*.settlement"
        settlement_files = list(pathlib.Path(cluster.ledger.data_directory).glob(pattern))
        require_value(settlement_files, "the ledger has a settlement file")
        if not IS_CONTROL:
            for path in settlement_files:
                invert_byte(path, path.stat().st_size // 2)
        proxy.mode = "forward"
        if is_upgrade:
            upgrade_servers(cluster, [cluster.ledger] + cluster.nodes)
        start_member(cluster, 0)
        interval_count = 2 if is_halted else 4
        end_height = get_ledger_state(cluster)["height"] + 2 * interval_count * WINDOW_BLOCK_COUNT
        statuses = set()

        def has_final_status():
            payment = get_payment(payer, "invoice")
            statuses.add(payment.get("status"))
            is_overdue = get_ledger_state(cluster).get("height", 0) > end_height
            return is_overdue or payment.get("statement")

        requesting_nodes = cluster.nodes if is_link_fault else []
        require_value(wait_for_settlement(requesting_nodes, has_final_status, 100), "the ledger produces blocks")
        status, balance = payer.get_payment_status("invoice"), payer.call_api("GET", "/v1/balance").body
        if is_upgrade and "saved" in statuses:
            return "a settled payment was saved again after the upgrade"
        if status != "settled":
            return (
                f"the payment is {status} after {interval_count} settlement intervals, "
                f"although settled_minor is {balance['settled_minor']}"
            )


run_reproduction(reproduce_bug)
