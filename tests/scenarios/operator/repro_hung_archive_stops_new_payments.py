# fixed:
# fixed: --searches
"""A hung read of an archived segment must delay only the request that needs it.

The indexes are on a healthy volume, as docs/storage.md advises. strace delays the leader's reads of its segments, like
a hung NFS mount. Clients look up 40 old payments, or with --control 20. New payments must then still be accepted.
With --searches, the clients search for those payments instead, and a new payment must still be checked.
"""

import concurrent.futures
import glob
import os
import subprocess
import sys

from common import *


def reproduce_bug():
    with create_cluster(replica_count=3) as cluster:
        nodes = cluster.members[0]
        for node in nodes:
            node.archive_directory, index_directory = (
                node.data_directory + suffix for suffix in ("-archive", "-index")
            )
            os.mkdir(node.archive_directory)
            os.mkdir(index_directory)
            with open(node.config_file, "a") as config_file:
                config_file.write(f'\n[archive]\ndirectory = "{node.archive_directory}"\nlocal_history_mib = 8\n')
                config_file.write(f'index_directory = "{index_directory}"\n')
            restart_server(node, node.binary)
            require_value(cluster.wait_until_ready(nodes, 60), "the member is ready")
        create_fields = lambda _: {"memo": os.urandom(64).hex()}
        submit_saved_payments(nodes[0], [f"old-{index}" for index in range(100_000)], "member-1", 2000, create_fields)
        time.sleep(6)
        leader = require_value(cluster.find_leader(0), "the member has a leader")
        has_searches, new_row = "--searches" in sys.argv, {"id": "new", "payee": "member-2", "amount_minor": "1"}
        is_checked = lambda: leader.call_api("POST", "/v1/payment-checks", [new_row]).status == 200
        require_value(not has_searches or wait_until(is_checked, 120), "the search index is built")
        # Only the oldest segments hang, which no background task reads.
        segments = sorted(glob.glob(os.path.join(leader.archive_directory, "history-*")))[:3]
        require_value(len(segments) == 3, "the leader has archived three segments")
        options = [
            "-e",
            "trace=pread64",
            "-e",
            "inject=pread64:delay_enter=600s",
            *(it for path in segments for it in ("-P", path)),
        ]
        tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-p", str(leader.process.pid), *options])
        try:
            time.sleep(2)
            submit_saved_payments(nodes[0], [f"before-{index}" for index in range(2000)], "member-1")
            with concurrent.futures.ThreadPoolExecutor(40) as pool:
                paths = [f"/v1/payments/old-{100 * index}" for index in range(20 if IS_CONTROL else 40)]
                if has_searches:
                    paths = ["/v1/payments?order=oldest"] * (8 if IS_CONTROL else 40)
                statuses = list(pool.map(lambda path: leader.call_api("GET", path, timeout=2).status, paths))
            require_value(200 not in statuses, f"the lookups hang, got {statuses}")
            if has_searches:
                return None if wait_until(is_checked, 40) else "the leader checks no new payment for 40 s"

            # About 0.1% of new ids pass each filter of the index, so one of 5,000 does.
            rows = [{"id": f"new-{index}", "payee": "member-1", "amount_minor": "1"} for index in range(5000)]
            for node in nodes * 2:
                response = submit_bulk(node, rows, 2)
                readiness = [it.call_api("GET", "/readyz").status for it in nodes]
                print_log(
                    f"node {node.name}: HTTP {response.status} {response.body.get('detail', '')}; /readyz {readiness}"
                )
                if response.status == 200:
                    return None
            warnings = [it.get_status().get("warnings") for it in nodes]
            return f"six attempts to submit new ids failed on the three nodes; /readyz is {readiness}, the warnings are {warnings}"
        finally:
            tracer.kill()
            tracer.wait()


run_reproduction(reproduce_bug)
