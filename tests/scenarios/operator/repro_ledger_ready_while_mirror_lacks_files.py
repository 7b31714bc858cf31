# open:
"""Once the ledger has found files missing on its mirror, /readyz must not be 200 until the mirror has all of them.

The mirror loses its `settlements/` while it runs. With --control, it is restarted afterwards. When /readyz is 200, the
script replaces the ledger's disk, as docs/ledger.md allows.
"""

import os

from common import *


def reproduce_bug():
    with create_cluster(block_interval="20ms") as cluster:
        ledger, mirror, node = cluster.ledger, cluster.ledger.mirror, cluster.members[0][0]
        directory = os.path.join(mirror.data_directory, "settlements")
        deadline, index = time.monotonic() + 100, 0
        while len(os.listdir(directory)) < 400:
            require_value(time.monotonic() < deadline, "400 settlement files within 100 s")
            index += 1
            submit_saved_payments(node, [f"invoice-{index}"], "member-1")
            node.call_api("POST", "/v1/settlements")
            time.sleep(0.07)
        time.sleep(1)
        require_value(wait_until(lambda: ledger.call_api("GET", "/readyz").status == 200, 30), "the ledger is ready")
        names = set(os.listdir(directory))
        for name in names:
            os.remove(os.path.join(directory, name))
        if IS_CONTROL:
            restart_server(mirror, mirror.binary)

        def read_ready_response():
            response = ledger.call_api("GET", "/readyz")
            return response.status == 200 and response.body["repaired_file_count"] > 0 and response.body

        health = require_value(wait_until(read_ready_response, 60), "the ledger repairs files, and becomes ready")
        ledger.replace_disk()
        missing_count = len(names - set(os.listdir(directory)))
        ledger.start()
        wait_until(lambda: ledger.call_api("GET", "/readyz").body.get("pending_file_count") == 0, 30)
        lost_count = len(ledger.call_api("GET", "/readyz").body.get("lost_files", []))
        if missing_count:
            return f"/readyz was 200 with {health} while the mirror lacked {missing_count} of {len(names)} files; {lost_count} are now lost on both machines"


run_reproduction(reproduce_bug)
