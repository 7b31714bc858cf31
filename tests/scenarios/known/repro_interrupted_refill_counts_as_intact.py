# fixed:
# fixed: --replace
# fixed: --restore
# fixed: --receipt-backup
"""A node that restarts during its refill counts as intact, so a lost write quorum is no rollback.

Node 2 of the honest member 2 is down while the dishonest member 3 pays member 0. The follower of member 2 is then rebuilt from an empty
directory over a 5 Mbit/s link. The leader's machine dies during the refill, and the operator declares it lost, which restarts the
follower. Member 3, from a copy of its own directories, pays the same deposit to member 1.
`--restore` rebuilds the follower from a backup. `--replace` replaces the dead leader by an empty node instead of declaring it lost.
`--receipt-backup` keeps the default settings, with which one snapshot refills the follower.
`--control` lets the leader die before the refill begins, so that the member has lost more data.
"""

from support.storage import *


def get_durable_offset(node):
    """Returns the log offset in the file `durable-end`. A release without that file yields the used length of its log."""
    directory = pathlib.Path(node.data_directory)
    with contextlib.suppress(FileNotFoundError):
        return int.from_bytes((directory / "durable-end").read_bytes()[16:24], "little")
    return max([len(path.read_bytes().rstrip(b"\0")) for path in directory.glob("log-[01]")], default=0)


def has_refill_begun(follower, proxies):
    if "--receipt-backup" in sys.argv:
        return sum(proxy.limited_byte_count for proxy in proxies) > 300_000
    return get_durable_offset(follower) > 50_000


def reproduce_bug():
    # With the segments of other members, the log exceeds the 1 MiB in the leader's memory, and one snapshot refills the node.
    cluster = create_cluster(replica_count=3).disable_receipt_backup()
    proxies = create_sibling_proxies(cluster, 2)
    with cluster:
        first_payee, second_payee, _, payer = [nodes[0] for nodes in cluster.members]
        *writers, stale_node = cluster.members[2]
        time.sleep(2)
        backup_directory = create_backup(cluster, writers[0])
        stale_node.kill()
        submit_bulk(second_payee, "early", 400, "member-2")
        time.sleep(2)
        payer_copies = cluster.copy_disks(3)
        cluster.partition_members([1], [0, 2, 3])
        time.sleep(1)
        # The refill now takes more than one message of 256 KiB.
        submit_bulk(first_payee, "late", 1200, "member-2")
        submit_saved_payment(payer, "first", "member-0", DEPOSIT)
        require_value(
            wait_until(lambda: "first" in list_received_ids(first_payee), 10), "member 0 receives the first payment"
        )
        leader = require_value(wait_until(lambda: cluster.find_leader(2), 10), "member 2 has a leader")
        follower = writers[1 - leader.replica]
        kill_member(cluster, 3)

        restore_node(cluster, follower, backup_directory) if "--restore" in sys.argv else follower.replace_disk()
        for proxy in proxies:
            proxy.bytes_per_second = 625_000
        if not IS_CONTROL:
            follower.start()
            require_value(wait_until(lambda: has_refill_begun(follower, proxies), 20, 0.005), "the refill begins")
        leader.kill()
        follower.kill()
        print_log(f"log bytes: leader {get_durable_offset(leader)}, follower {get_durable_offset(follower)}")
        for proxy in proxies:
            proxy.bytes_per_second = None

        cluster.partition_members([0], [1, 2, 3])
        for node, copy in zip(cluster.members[3], payer_copies):
            node.replace_disk(copy, is_volume_snapshot=os.path.exists(copy + "/durable-end"))
            node.start()
        if "--replace" in sys.argv:
            leader.replace_disk()
            for node in cluster.members[2]:
                node.start()
        else:
            cluster.declare_node_lost(leader)
        require_value(wait_until(lambda: cluster.find_leader(2), 30), "member 2 recovers")
        wait_until(lambda: payer.submit_payment("second", "member-1", DEPOSIT, wait=2).status == 201, 20, 0.5)
        is_saved_twice = wait_until(lambda: "second" in list_received_ids(second_payee), 3, 0.5)
        rollback_count = len(list_events(stale_node, "member.rolled_back"))
        print_log(
            f"member 2: rollback_count={rollback_count}", get_member_status(stale_node).get("abstained_payer_count")
        )
        if is_saved_twice:
            return (
                f"one deposit of {DEPOSIT} is saved for two payees, whose saved_minor is {get_saved_balance(first_payee)} and "
                f"{get_saved_balance(second_payee)}; member 2 has {rollback_count} member.rolled_back events"
            )


run_reproduction(reproduce_bug)
