# fixed:
"""The ledger must start although both machines have lost a file of `history/`, and keep the settlements that it lists.

The ledger's own disk also lacks every settlement. The mirror has them, but their digests were in the lost file.
"""

import glob
import os

from common import *


def reproduce_bug():
    # The first file of history/ is written after 1,024 blocks.
    with create_cluster(block_interval="10ms") as cluster:
        ledger, node = cluster.ledger, cluster.members[0][0]

        def settle_payment(payment_id, expected_minor):
            submit_saved_payments(node, [payment_id], "member-1")

            def is_settled():
                node.call_api("POST", "/v1/settlements")
                return get_body(ledger, "/v1/accounts")["data"][1]["settled_minor"] == str(expected_minor)

            return wait_until(is_settled, 60, 0.5)

        def list_settlement_files():
            return sorted(glob.glob(os.path.join(ledger.data_directory, "settlements", "[0-9]*")))

        require_value(settle_payment("before", 10**9 + 1), "the first payment settles")
        expected_files = require_value(list_settlement_files(), "the settlement has files")
        paths = [os.path.join(server.data_directory, "history", "0") for server in (ledger, ledger.mirror)]
        require_value(wait_until(lambda: all(map(os.path.exists, paths)), 240, 0.5), "history/0 exists")
        # The file `state` has the files of the latest block.
        require_value(wait_until(lambda: get_body(ledger, "/v1/accounts")["height"] > 1030, 60), "1,030 blocks")
        stop_server(ledger)
        for path in paths + expected_files:
            os.remove(path)
        ledger.start()
        if not wait_until(lambda: ledger.call_api("GET", "/readyz").status == 200, 40, 0.5):
            return f"the ledger is not ready after 40 s: {read_errors(ledger)}"
        if not set(expected_files) <= set(list_settlement_files()):
            return f"the ledger has only {list_settlement_files()}, expected {expected_files}"
        if not settle_payment("after", 10**9 + 2):
            return f"the members do not follow the ledger: {node.get_status().get('settlement_stall')}"


run_reproduction(reproduce_bug)
