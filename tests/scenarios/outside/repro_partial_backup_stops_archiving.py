"""Archiving bounds the local history at 17/16 of local_history_mib.

A backup into the archive directory is killed. The modification time of what it leaves is set back by 25 hours,
and the member keeps paying. With --control, that time stays current.
"""

import os
import pathlib
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from support.outside import *

MAX_LOCAL_BYTES = 3 << 20


def reproduce_fault():
    cluster = Cluster(options=["--block-interval", "1s"])
    node, archive_directory = cluster.members[0][0], pathlib.Path(cluster.root_directory, "archive")
    archive_directory.mkdir()
    with open(node.config_file, "a") as config_file:
        config_file.write(f'\n[archive]\ndirectory = "{archive_directory}"\nlocal_history_mib = 1\n')
    with cluster:
        earlier_paths = set(archive_directory.iterdir())
        subprocess.run(
            [
                "strace",
                "-f",
                "-e",
                "trace=fdatasync",
                "-e",
                "inject=fdatasync:signal=KILL",
                cluster.binary,
                "backup",
                "--config",
                node.config_file,
                "--output-directory",
                archive_directory / "backup",
            ],
            capture_output=True,
            timeout=30,
            check=False,
        )
        for path in require_value(
            set(archive_directory.iterdir()) - earlier_paths, "the killed backup leaves a partial copy"
        ):
            os.utime(path, None if IS_CONTROL else (time.time() - 25 * 3600,) * 2)
        for start in range(0, 30_000, 500):
            submit_bulk_payments(
                node,
                [
                    {
                        "id": f"leg-{index}",
                        "payee": "member-1",
                        "amount_minor": "1",
                        "reference": os.urandom(70).hex(),
                        "memo": os.urandom(70).hex(),
                    }
                    for index in range(start, start + 500)
                ],
            )

        def count_local_bytes():
            status = require_value(wait_until(node.get_node_status, 10), "the node reports its status")
            return status["history_bytes"] - status["archived_bytes"]

        if not wait_until(lambda: count_local_bytes() <= MAX_LOCAL_BYTES, 75, 1):
            print(
                *[line for line in pathlib.Path(node.log_file).read_text().splitlines() if "archive" in line][-2:],
                sep="\n",
            )
            return f"{count_local_bytes()} bytes of history are still local after 75 s, with local_history_mib = 1"


report_verdict(reproduce_fault)
