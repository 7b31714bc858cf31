"""A member pays a large entry, and is restored, over sibling links of 40 Mbit/s.

25,000 payments with 800 bytes of metadata fall due together, and as many stay queued. Node 0 is then restored, and its siblings
start with empty disks. `--control` uses links of 2,000 Mbit/s.
"""

import os
import time

from operators import repro_large_snapshot_never_installs as sibling_links
from support.operator_cluster import *

PAYMENT_COUNT, RESTORE_TIMEOUT = 25_000, 120


def reproduce_fault():
    cluster = Cluster(options=["--block-interval", "1s", "--replicas", "3"])
    nodes = cluster.members[0]
    sibling_links.LINK_BYTES_PER_SECOND = 250_000_000 if IS_CONTROL else 5_000_000
    proxies = sibling_links.route_siblings_through_proxies(cluster, nodes)
    with cluster:
        for prefix, delay in (("due", 20), ("queued", 86_400)):
            fields = {"payee": "member-1", "amount_minor": "1", "process_after": format_time(time.time() + delay)}
            for start in range(0, PAYMENT_COUNT, 1000):
                # The history is compressed, so each note is random.
                rows = [
                    {"id": f"{prefix}-{index}", "metadata": {"note": os.urandom(400).hex()}, **fields}
                    for index in range(start, start + 1000)
                ]
                is_accepted = lambda: nodes[0].call_api("POST", "/v1/payments/bulk", rows, 10).status == 200
                require_value(wait_until(is_accepted, 30), f"the payments from index {start} are accepted")
        if not wait_until(lambda: nodes[0].get_payment_status(f"due-{PAYMENT_COUNT - 1}") in ("saved", "settled"), 90):
            return "the due payments are not saved after 90 s"
        require_value(cluster.wait_until_ready(nodes, 60), "every node is ready before the backup")
        backup_directory = create_backup(cluster, nodes[0])
        for node in nodes:
            node.replace_disk()
        restore_node(cluster, nodes[0], backup_directory)
        initial_byte_count, start_time = sum(proxy.byte_count for proxy in proxies), time.monotonic()
        for node in nodes:
            node.start()
        is_ready = cluster.wait_until_ready(nodes, RESTORE_TIMEOUT)
        megabytes = (sum(proxy.byte_count for proxy in proxies) - initial_byte_count) / 1e6
        print(f"{megabytes:.0f} MB crossed the sibling links in {time.monotonic() - start_time:.1f} s")
        if not is_ready:
            return (
                f"the restored member is not ready after {RESTORE_TIMEOUT} s: {nodes[0].get_status().get('waiting_on')}"
            )
        queued_count = nodes[0].get_status()["member_status"]["queued_count"]
        statuses = {nodes[0].get_payment_status(f"due-{index}") for index in range(0, PAYMENT_COUNT, 499)}
        if queued_count != PAYMENT_COUNT or not statuses <= {"saved", "settled"}:
            return f"the restored member has {queued_count} queued payments, and the due ones are {statuses}"


run_reproduction(reproduce_fault)
