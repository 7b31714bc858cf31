"""The result file of a payment run has each outcome.

Twelve `kupari pay --file` commands at a time pay different files of one directory. The fault is a race, so up
to 8,000 runs are made in at most 120 s. With --control, each file has its own directory.
"""

import concurrent.futures
import pathlib
import sys
import time

sys.dont_write_bytecode = True
from support.outside import *

MIN_RUN_COUNT, MAX_RUN_COUNT = 3_000, 8_000


def reproduce_fault():
    with Cluster(options=["--block-interval", "1s"]) as cluster:
        node, deadline, failures = cluster.members[0][0], time.monotonic() + 120, []

        def execute_run(index):
            if failures or time.monotonic() > deadline:
                return False
            path = pathlib.Path(cluster.root_directory, "runs", str(index) if IS_CONTROL else "", f"run-{index}.csv")
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(f"id,payee,amount,invoice\nleg-{index},member-1,1.00,INV-{index}\n")
            result, result_path = (
                run_client(node, "pay", "--file", path, "--yes", "--wait", "0s"),
                path.with_suffix(".result.csv"),
            )
            if not result_path.exists() and wait_until(
                lambda: node.get_payment_status(f"leg-{index}") in ("saved", "settled"), 5
            ):
                failures.append(
                    f"leg-{index} is paid, but its run exits {result.returncode} without a result file: {result.stderr.splitlines()[-1]}"
                )
            path.unlink()
            result_path.unlink(missing_ok=True)
            return True

        with concurrent.futures.ThreadPoolExecutor(12) as executor:
            run_count = sum(executor.map(execute_run, range(MAX_RUN_COUNT)))
        print(f"{len(failures)} of {run_count} runs have no result file")
        require_value(failures or run_count >= MIN_RUN_COUNT, f"at least {MIN_RUN_COUNT} runs finish")
        return failures and failures[0]


report_verdict(reproduce_fault)
