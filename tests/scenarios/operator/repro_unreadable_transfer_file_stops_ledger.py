# fixed:
"""The ledger must start from a disk with a bad sector in `transfers/0`, because its mirror has the file.

strace makes each read of that file fail with EIO. With --control, the file is corrupt but readable.
"""

import os

from common import *


def reproduce_bug():
    with create_cluster(block_interval="20ms") as cluster:
        ledger = cluster.ledger
        path = os.path.join(ledger.data_directory, "transfers", "0")
        fill_transfer_file(cluster)
        stop_server(ledger)
        if IS_CONTROL:
            with open(path, "r+b") as transfer_file:
                transfer_file.write(bytes(512))
        else:
            command = ledger.prepare_command()
            options = [
                "-D",
                "-f",
                "-qq",
                "-o",
                os.devnull,
                "-P",
                path,
                "-e",
                "trace=read",
                "-e",
                "inject=read:error=EIO",
            ]
            ledger.prepare_command = lambda: ["strace", *options, *command]
        for _ in range(3):
            restart_server(ledger, ledger.binary)
            is_serving = lambda: ledger.call_api("GET", "/v1/accounts").status == 200
            wait_until(lambda: ledger.process.poll() is not None or is_serving(), 30, 0.2)
            if is_serving():
                return None
        return f"three starts of the ledger failed, the last with exit code {ledger.process.poll()}: {read_errors(ledger, 1)}"


run_reproduction(reproduce_bug)
