"""Cancelling an id whose history entry is damaged stops the whole node, instead of failing only that request.

`--control` reads the same entry with a GET.
"""

from support.storage import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.nodes[0]
        submit_saved_payment(node, "first", "member-1", 5)
        fill_history(node)
        time.sleep(2)
        node.kill()
        invert_byte(os.path.join(node.data_directory, "history"), 60)
        start_member(cluster, 0)
        deadline, unready_count, sample_count, cause = time.time() + 8, 0, 0, None
        while time.time() < deadline:
            response = node.call_api("GET", "/v1/payments/first") if IS_CONTROL else cancel_payment(node, "first")
            time.sleep(0.25)
            status = node.get_status()
            sample_count += 1
            if not status.get("ready") and "corrupt" in str(status.get("waiting_on")):
                unready_count, cause = unready_count + 1, status.get("waiting_on")
        print_log("last response:", response.status, response.body.get("detail"))
        if unready_count:
            return f"while a client retries one 503, the member is down in {unready_count} of {sample_count} samples: {cause}"


run_reproduction(reproduce_bug)
