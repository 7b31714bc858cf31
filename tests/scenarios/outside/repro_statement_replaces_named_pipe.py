"""`kupari statement --output-file PIPE` writes to a named pipe, as `--result-file` does, or fails.

With --control, the output is a regular file.
"""

import os
import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
from support.outside import *


def reproduce_fault():
    with Cluster(options=["--block-interval", "1s"]) as cluster:
        node, path = cluster.members[0][0], pathlib.Path(cluster.root_directory, "statement.csv")
        require_value(node.submit_payment("leg-1", "member-1", 100, wait=20).status == 201, "the payment is saved")
        node.call_api("POST", "/v1/settlements")
        require_value(wait_until(lambda: node.get_payment_status("leg-1") == "settled", 40), "the payment is settled")
        path.touch() if IS_CONTROL else os.mkfifo(path)
        reader = subprocess.Popen(["cat", path], stdout=subprocess.DEVNULL)
        try:
            was_pipe, result = path.is_fifo(), run_client(node, "statement", "--output-file", path)
            has_reader_finished = wait_until(lambda: reader.poll() is not None, 5)
        finally:
            reader.kill()
            reader.wait()
        if was_pipe != path.is_fifo():
            return f"the command exits {result.returncode} and replaces the pipe with a regular file; reader finished: {bool(has_reader_finished)}"


report_verdict(reproduce_fault)
