# fixed:
"""With a full queue, the log grows to several hundred MB, and a restart needs twice the documented 1 GB of memory.

The member has 249,000 scheduled payments with 96 MB of texts, which is within the queue's limits. It then pays until
its log has 550 MiB, or for at most 1,000,000 payments, and restarts. Large metadata only shortens that time.

--control: no scheduled payments.
"""

import glob
import os

from limits_support import *

SCHEDULED_COUNT = 0 if IS_CONTROL else 249_000
BULK_ROW_COUNT, MAX_BULK_COUNT = 7_000, 70 if IS_CONTROL else 143
TARGET_LOG_MIB, MEMORY_LIMIT_MIB = 550, 1_280


def reproduce_bug():
    with start_devnet("--replicas", 1) as devnet:

        def get_log_mib():
            paths = glob.glob(devnet.list_nodes(0)[0]["data_directory"] + "/log-[01]")
            return max(os.path.getsize(path) >> 20 for path in paths)

        texts = {"reference": "r" * 140, "memo": "m" * 140, "metadata": {"order": "v" * 76}}
        rows = [build_payment(2, process_after=format_time(86_400), **texts) for _ in range(SCHEDULED_COUNT)]
        require_value(submit_rows(devnet, 0, rows).get("queued", 0) == SCHEDULED_COUNT, "the payments are queued")
        for _ in range(MAX_BULK_COUNT):
            body = {"payments": [build_payment(1, metadata={"order": "v" * 1_000}) for _ in range(BULK_ROW_COUNT)]}
            status, _ = devnet.call_member(0, "POST", "/v1/payments/bulk?wait=30s", body, parse=False)
            require_value(status == 200, f"a bulk call has the HTTP status {status}")
            if get_log_mib() >= TARGET_LOG_MIB:
                break
        log_mib = get_log_mib()
        print_log(f"log: {log_mib} MiB; peak memory before the restart: {devnet.get_memory_mib(0, 'VmHWM')[0]} MiB")
        devnet.run_command("restart", "--node", "0")
        status, _ = devnet.call_member(0, "POST", "/v1/payments?wait=30s", build_payment(1), timeout=100)
        require_value(status == 201, f"the payment after the restart has the HTTP status {status}")
        peak_mib = devnet.get_memory_mib(0, "VmHWM")[0]
        print_log(f"peak memory of the restart: {peak_mib} MiB")
        if peak_mib > MEMORY_LIMIT_MIB:
            return f"the restart needed {peak_mib} MiB for a log of {log_mib} MiB, but a node is sized with 1 GB"
        return None


run_reproduction(reproduce_bug)
