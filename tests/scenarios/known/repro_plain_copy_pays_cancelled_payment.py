# fixed:
# fixed: --busy
"""A plain copy undoes a cancellation and an acceptance that were acknowledged without a quorum.

`--control` installs the same copy with `kupari restore`. `--replicas N` sets the nodes per member. `--wipe` empties the disks instead.
`--busy` has the member endorse other members' payments after the copy, so that certificates reveal the rollback.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster(replica_count=int(get_argument("--replicas", 3))) as cluster:
        node, payee = cluster.members[0][0], cluster.members[1][0]
        due_time = time.time() + 25
        response = node.submit_payment("cancelled", "member-1", 700, process_after=format_time(due_time))
        require_value(response.status == 202, f"the scheduled payment is accepted, got {response.body}")
        time.sleep(3)
        copies = cluster.copy_disks(0)
        if "--busy" in sys.argv:
            cluster.partition_members([3], [0, 1, 2])
            time.sleep(1)
            submit_saved_payment(payee, "unrelated", "member-2", 5)
        cluster.partition_members([0], [1, 2, 3])
        time.sleep(1)
        require_value(node.cancel_without_quorum("cancelled"), "the payment is cancelled")
        is_accepted = node.submit_payment("accepted", "member-1", 30).status == 202
        print_log(f"without a quorum: is_accepted={is_accepted}")
        kill_member(cluster, 0)
        for sibling, copy in zip(cluster.members[0], copies):
            restore_node(cluster, sibling, copy) if IS_CONTROL else sibling.replace_disk(
                None if "--wipe" in sys.argv else copy, is_volume_snapshot=False
            )
        cluster.partition_members()
        start_member(cluster, 0)
        print_log("abstained_payer_count:", get_member_status(node).get("abstained_payer_count"))
        time.sleep(max(0, due_time - time.time()) + 5)
        rollback_count, received_ids = len(list_events(node, "member.rolled_back")), list_received_ids(payee)
        print_log(f"rollback_count={rollback_count} received_ids={received_ids}")
        violations = []
        if "cancelled" in received_ids:
            violations.append("a payment was paid after it was cancelled")
        if is_accepted and not rollback_count and node.get_payment_status("accepted") == "not_found":
            violations.append("a payment that got 202 is not_found, without member.rolled_back")
        return "; ".join(violations)


run_reproduction(reproduce_bug)
