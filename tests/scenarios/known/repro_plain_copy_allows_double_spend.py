# fixed:
# fixed: --corrupt-frame
# open: --volume-snapshot
"""One dishonest member of four spends its deposit twice, because one honest member has forgotten its lock.

Member 3 is dishonest: it runs its unchanged node from two copies of one directory. It pays member 0 while member 1 is cut off.
The honest member 2 then restarts from a plain copy, and member 3 pays member 1 while member 0 is cut off.
`--control` installs the copy of member 2 with `kupari restore`. `--replicas N` sets the nodes per member.
`--corrupt-frame` gives member 2 no copy, but one corrupt byte in its last log frame.
`--volume-snapshot` hides from member 2 that its files are a copy.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster(replica_count=int(get_argument("--replicas", 1))) as cluster:
        first_payee, second_payee, _honest_node, payer = [nodes[0] for nodes in cluster.members]
        time.sleep(2)
        honest_copies, payer_copies = cluster.copy_disks(2), cluster.copy_disks(3)
        cluster.partition_members([1], [0, 2, 3])
        time.sleep(1)
        submit_saved_payment(payer, "first", "member-0", DEPOSIT)
        kill_member(cluster, 2)
        require_value(
            wait_until(lambda: "first" in list_received_ids(first_payee), 10), "member 0 receives the first payment"
        )
        kill_member(cluster, 3)
        cluster.partition_members([0], [1, 2, 3])
        for node, copy in zip(cluster.members[2], honest_copies):
            if IS_CONTROL:
                restore_node(cluster, node, copy)
            elif "--corrupt-frame" in sys.argv:
                corrupt_last_frame(node.data_directory)
            else:
                node.replace_disk(copy, is_volume_snapshot="--volume-snapshot" in sys.argv)
        for node, copy in zip(cluster.members[3], payer_copies):
            node.replace_disk(copy)
        for node in cluster.members[2] + cluster.members[3]:
            node.start()
        wait_until(lambda: payer.submit_payment("second", "member-1", DEPOSIT, wait=2).status == 201, 25, 0.5)
        is_saved_twice = wait_until(lambda: "second" in list_received_ids(second_payee), 3, 0.5)
        balances = [get_saved_balance(first_payee), get_saved_balance(second_payee)]
        cluster.partition_members()
        wait_for_settlement(cluster.nodes, lambda: get_ledger_state(cluster)["is_halted"], 25 if is_saved_twice else 5)
        for nodes in cluster.members:
            print_log(
                nodes[0].name,
                "saved_minor:",
                get_saved_balance(nodes[0]),
                "warnings:",
                nodes[0].get_status().get("warnings"),
            )
        state = get_ledger_state(cluster)
        statuses = [account["status"] for account in state["data"]]
        summary = (
            f"payees' saved_minor={balances} is_halted={state['is_halted']} statuses={statuses} settled={get_settled_balances(cluster)} "
            f"bond of the honest member 2={state['data'][2]['bond_minor']}"
        )
        print_log(summary)
        if is_saved_twice or state["is_halted"] or statuses[2] != "active":
            return f"is_saved_twice={bool(is_saved_twice)} {summary}"


run_reproduction(reproduce_bug)
