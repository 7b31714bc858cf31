# fixed:
# fixed: --replicas 2 --trigger lost
"""A member that visibly lost a whole write quorum does not abstain.

A follower of the honest member 2 is down while the dishonest member 3 pays member 0. The other nodes of member 2 then lose their
disks, the follower returns, and member 3, from a copy of its own directories, pays the same deposit to member 1.
`--trigger empty` (the default) starts the other nodes with empty directories. `--trigger lost` lists them in `lost_replicas`.
`--control` keeps their disks. `--replicas N` sets the nodes per member.
"""

from support.prelude import *


def reproduce_bug():
    trigger = None if IS_CONTROL else get_argument("--trigger", "empty")
    with create_cluster(replica_count=int(get_argument("--replicas", 3))) as cluster:
        first_payee, second_payee, _, payer = [nodes[0] for nodes in cluster.members]
        time.sleep(2)
        leader = require_value(cluster.find_leader(2), "member 2 has a leader")
        survivor = [node for node in cluster.members[2] if node is not leader][-1]
        siblings = [node for node in cluster.members[2] if node is not survivor]
        survivor.kill()
        payer_copies = cluster.copy_disks(3)
        cluster.partition_members([1], [0, 2, 3])
        time.sleep(1)
        submit_saved_payment(payer, "first", "member-0", DEPOSIT)
        require_value(
            wait_until(lambda: "first" in list_received_ids(first_payee), 10), "member 0 receives the first payment"
        )
        kill_member(cluster, 2)
        kill_member(cluster, 3)
        cluster.partition_members([0], [1, 2, 3])
        for node, copy in zip(cluster.members[3], payer_copies):
            node.replace_disk(copy)
        if trigger == "empty":
            for node in siblings:
                node.replace_disk()
        if trigger == "lost":
            set_config_values(survivor.config_file, lost_replicas=[node.replica for node in siblings])
        for node in [survivor] + ([] if trigger == "lost" else siblings) + cluster.members[3]:
            node.start()
        wait_until(lambda: payer.submit_payment("second", "member-1", DEPOSIT, wait=2).status == 201, 25, 0.5)
        is_saved_twice = wait_until(lambda: "second" in list_received_ids(second_payee), 3, 0.5)
        print_log(
            "member 2: abstained_payer_count:",
            get_member_status(survivor).get("abstained_payer_count"),
            "waiting_on:",
            survivor.get_status().get("waiting_on"),
        )
        if is_saved_twice:
            return (
                f"one deposit of {DEPOSIT} is saved for two payees, whose saved_minor is {get_saved_balance(first_payee)} and "
                f"{get_saved_balance(second_payee)}; member 2 has {len(list_events(survivor, 'member.rolled_back'))} member.rolled_back events"
            )


run_reproduction(reproduce_bug)
