"""A queued payment gets 404 after its node has given up its log, until that log's queue is accepted again.

The member has only received payments, so no forgotten id turns that answer into 503. With --control, it keeps its history and its index.
"""

from support.storage import *


def reproduce_bug() -> str | None:
    with create_cluster() as cluster:
        payer, node = cluster.nodes[:2]
        submit_saved_payment(payer, "incoming", "member-1", 1)
        require_value(wait_until(lambda: list_received_ids(node), 30), "the history has an entry")
        # Fewer requests may cause only one snapshot, and the previous log then recreates the history.
        for request_index in range(18):
            submit_bulk(
                node, f"later-{request_index}", 5000, "member-2", "0s", process_after=format_time(time.time() + 3600)
            )
        node.kill()
        if not IS_CONTROL:
            os.remove(os.path.join(node.data_directory, "history"))
            shutil.rmtree(os.path.join(node.data_directory, "index"), ignore_errors=True)
        node.start()

        def get_definite_status() -> int | None:
            status = node.call_api("GET", "/v1/payments/later-17-4999").status
            return status if status in (200, 404) else None

        status = require_value(wait_until(get_definite_status, 60, 0.001), "the lookup is answered")
        return "a queued payment got 404" if status == 404 else None


run_reproduction(reproduce_bug)
