"""After a failed sync, a node continues from every write that it had reported durable.

Member 0 has two running nodes with `[archive]` on a shared volume, one scheduled payment and one
cancelled payment. While it pays, fsync of the index tables on that volume returns EIO for 12 s
(injected with strace). No node is restarted and no data directory has a fault. `--control` attaches
strace without the injection. `--replicas N` sets the number of nodes per member.
"""

import os
import shutil
import subprocess
import sys
import time

from support.operator_cluster import *

PAYMENT_COUNT, FAULT_SECONDS, MAX_TABLE_ID = 100_000, 12, 40
REPLICA_COUNT = sys.argv[sys.argv.index("--replicas") + 1] if "--replicas" in sys.argv else "2"


def attach_tracer(node, archive_directory):
    table_directory = os.path.join(archive_directory, f"indexes-0-{node.replica}", "index", "runs")
    command = ["strace", "-f", "-qq", "-o", os.devnull, "-p", str(node.process.pid), "-e", "trace=fsync,fdatasync"]
    for table_id in range(MAX_TABLE_ID):
        command += ["-P", os.path.join(table_directory, str(table_id))]
    if not IS_CONTROL:
        command += ["-e", "inject=fsync,fdatasync:error=EIO"]
    return subprocess.Popen(command, stderr=subprocess.DEVNULL)


def reproduce_fault():
    require_value(shutil.which("strace"), "strace is installed")
    cluster = Cluster(options=["--block-interval", "500ms", "--replicas", REPLICA_COUNT])
    nodes = cluster.members[0]
    archive_directories = [
        os.path.join(os.path.realpath(cluster.root_directory), "archive-volume", f"node-{node.replica}")
        for node in nodes
    ]
    for node, archive_directory in zip(nodes, archive_directories):
        enable_archive(node, archive_directory)
    with cluster:
        node = nodes[0]
        process_after = format_time(time.time() + 86_400)
        for payment_id in ("scheduled", "cancelled"):
            response = node.submit_payment(payment_id, "member-1", 700, process_after=process_after)
            require_value(response.status == 202, f"{payment_id} is queued")
        require_value(node.call_api("POST", "/v1/payments/cancelled/cancel").status == 200, "the cancellation gets 200")
        submit_saved_payments(node, [os.urandom(12).hex() for _ in range(PAYMENT_COUNT)], "member-1")
        cursor = node.call_api("GET", "/v1/balance").body["cursor"]

        tracers = [attach_tracer(*pair) for pair in zip(nodes, archive_directories)]
        try:
            time.sleep(1)
            require_value(all(tracer.poll() is None for tracer in tracers), "strace attaches to every node")
            deadline = time.monotonic() + FAULT_SECONDS
            for _ in range(10):
                submit_bulk(node, [os.urandom(12).hex() for _ in range(2000)], "member-1", wait=1)
            time.sleep(max(0, deadline - time.monotonic()))
        finally:
            for tracer in tracers:
                tracer.terminate()
                tracer.wait()

        require_value(cluster.wait_until_ready(nodes, 70), "member 0 is ready within 70 s")
        wait_until(lambda: node.get_payment_status("scheduled") != "not_ready", 60)
        actual = {
            "scheduled": node.get_payment_status("scheduled"),
            "cancelled": node.get_payment_status("cancelled"),
            "cursor": node.call_api("GET", f"/v1/events?after={cursor}").status,
        }
        for node in nodes:
            for line in read_log(node).splitlines():
                if "repaired the data directory" in line:
                    print(f"node {node.name}: {line[:360]}")
        expected = {"scheduled": "queued", "cancelled": "cancelled", "cursor": 200}
        if actual != expected:
            return f"after failed syncs on the index volume, expected {expected}, got {actual}"


run_reproduction(reproduce_fault)
