"""`kupari restore` verifies first, so it refuses a copy that `kupari verify` rejects.

A stopped one-node member's data directory is copied, and the copy loses its newest log file. `--control` keeps that file.
"""

import os
import shutil
import struct
import time

from support.operator_cluster import *


def read_generation_number(log_path):
    with open(log_path, "rb") as log_file:
        return struct.unpack("<Q", log_file.read(8))[0]


def reproduce_fault():
    with Cluster(options=["--block-interval", "500ms", "--replicas", "1"]) as cluster:
        node = cluster.members[0][0]
        submit_saved_payments(node, [os.urandom(40).hex() for _ in range(40_000)], "member-1")
        response = node.submit_payment("scheduled", "member-1", 700, process_after=format_time(time.time() + 86_400))
        require_value(response.status == 202, "the scheduled payment is queued")
        stop_node(node)
        copy_directory = shutil.copytree(node.data_directory, os.path.join(cluster.root_directory, "copy"))
        if not IS_CONTROL:
            os.remove(
                max((os.path.join(copy_directory, name) for name in ("log-0", "log-1")), key=read_generation_number)
            )
        verification = cluster.run_command("verify", "--directory", copy_directory)
        restoration = cluster.run_command(
            "restore", "--config", node.config_file, "--backup-directory", copy_directory, "--replace"
        )
        for name, result in (("verify", verification), ("restore", restoration)):
            print(f"{name}: exit code {result.returncode}: {(result.stdout + result.stderr).strip()}")
        start_member(cluster, 0)
        wait_until(lambda: node.get_payment_status("scheduled") != "not_ready", 30)
        if (status := node.get_payment_status("scheduled")) != "queued":
            return f"restore exited with {restoration.returncode} for a damaged copy, and a payment acknowledged before the copy is {status}"


run_reproduction(reproduce_fault)
