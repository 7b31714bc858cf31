"""The ledger must become ready once a file that both machines lost is copied into either data directory.

The script copies `transfers/0` into the mirror's directory, or with --control into the ledger's.
"""

import os
import shutil

from common import *


def reproduce_bug():
    with create_cluster(block_interval="20ms") as cluster:
        ledger, mirror = cluster.ledger, cluster.ledger.mirror
        paths = [os.path.join(server.data_directory, "transfers", "0") for server in (ledger, mirror)]
        fill_transfer_file(cluster)
        backup_path = shutil.copy(paths[0], os.path.join(cluster.root_directory, "backup"))
        stop_server(ledger)
        for path in paths:
            os.remove(path)
        ledger.start()
        require_value(
            wait_until(lambda: "transfers/0" in str(read_errors(ledger)), 20), "the ledger reports the lost file"
        )
        destination = paths[0] if IS_CONTROL else paths[1]
        os.replace(shutil.copy(backup_path, destination + ".new"), destination)
        require_value(wait_until(lambda: all(map(os.path.exists, paths)), 30), "both machines have the file again")
        if not wait_until(lambda: ledger.call_api("GET", "/readyz").status == 200, 40, 0.5):
            return (
                f"both machines have transfers/0, but 40 s later /readyz says {ledger.call_api('GET', '/readyz').body}"
            )


run_reproduction(reproduce_bug)
