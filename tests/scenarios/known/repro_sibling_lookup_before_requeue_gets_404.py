# fixed:
"""While one node requeues its discarded log, its sibling answers 404 for a payment of that log.

One node of a pair loses its history and its index, and the other its disk. The member has only received payments, so no forgotten id
turns that answer into 503. With --control, the lookup goes to the node that requeues.
"""

from support.storage import *


def reproduce_bug() -> str | None:
    with create_cluster(replica_count=2) as cluster:
        node, sibling = cluster.members[1]
        submit_saved_payment(cluster.nodes[0], "incoming", "member-1", 1)
        require_value(wait_until(lambda: list_received_ids(node), 30), "the history has an entry")
        # Fewer requests may cause only one snapshot, and the previous log then recreates the history.
        for request_index in range(18):
            submit_bulk(
                node, f"later-{request_index}", 5000, "member-2", "0s", process_after=format_time(time.time() + 3600)
            )
        kill_member(cluster, 1)
        os.remove(os.path.join(node.data_directory, "history"))
        shutil.rmtree(os.path.join(node.data_directory, "index"), ignore_errors=True)
        sibling.replace_disk()
        node.start()
        sibling.start()
        statuses = set()

        def is_requeued() -> bool:
            statuses.add((node if IS_CONTROL else sibling).get_payment_status("later-17-4999"))
            return "queued" in statuses

        require_value(wait_until(is_requeued, 90, 0.001), "the payment is requeued")
        return "a queued payment got 404" if "not_found" in statuses else None


run_reproduction(reproduce_bug)
