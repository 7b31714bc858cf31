"""A pair's sole writer restarts from a plain copy, loses events that it served, and reports no rollback.

`--control` installs the copy with `kupari restore`.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster(replica_count=2) as cluster:
        node, sibling = cluster.members[0]
        sibling.kill()
        require_value(
            wait_until(lambda: node.submit_payment("alone", "member-1", 1, wait=3).status == 201, 30),
            "node 0 writes alone",
        )
        time.sleep(2)
        copy = cluster.copy_disks(0)[0]
        for index, payer in enumerate([3, 2, 1, 3, 2, 1]):
            submit_saved_payment(cluster.members[payer][0], f"incoming-{index}", "member-0", 10)
            require_value(
                wait_until(lambda: len(list_received_ids(node)) == index + 1, 10), "the payment is in the feed"
            )
        served_ids, cursor = list_received_ids(node), node.read_feed()[-1]["cursor"]
        restore_node(cluster, node, copy) if IS_CONTROL else node.replace_disk(copy)
        start_member(cluster, 0)
        wait_until(lambda: len(list_received_ids(node)) == len(served_ids), 20)
        status, rollback_count = (
            node.call_api("GET", f"/v1/events?after={cursor}").status,
            len(list_events(node, "member.rolled_back")),
        )
        print_log(
            f"served {served_ids}, now {list_received_ids(node)}; the cursor gets {status}; rollback_count={rollback_count}"
        )
        print_log("abstained_payer_count:", get_member_status(node).get("abstained_payer_count"))
        if not rollback_count and (status != 200 or served_ids != list_received_ids(node)):
            return f"served events were replaced and their cursor gets {status}, without member.rolled_back"


run_reproduction(reproduce_bug)
