"""A valid file with one new row must be paid while the member can pay.

Trigger: the row is a fixed fee, of which the history has 1,200,000 with the same payee, amount and
reference; one node of the pair is down; and the network is otherwise idle. With --control, both nodes run.
"""

import sys
import time

sys.dont_write_bytecode = True
from support.clients import *

HISTORY_COUNT, BULK_COUNT = 1_200_000, 10_000


def reproduce_bug():
    with Cluster(options=("--replicas", "2")) as cluster:
        for start in range(0, HISTORY_COUNT, BULK_COUNT):
            payments = [
                {"id": f"fee-{start + index}", "payee": "member-1", "amount_minor": "500", "reference": "Gate fee"}
                for index in range(BULK_COUNT)
            ]
            require_value(
                call_member(cluster, 0, "POST", "/v1/payments/bulk?wait=10s", payments).status == 200,
                "the bulk request succeeds",
            )
        leader = require_value(cluster.find_leader(0), "member-0 has a leader")
        if not IS_CONTROL:
            next(node for node in cluster.members[0] if node is not leader).kill()
        results = {}
        for reference in ("Storage", "Gate fee"):
            path, start_time = (
                write_file(
                    cluster, "run.csv", f"id,payee,amount,reference\nnew {reference},member-1,5.00,{reference}\n"
                ),
                time.monotonic(),
            )
            result = results[reference] = run_command(
                cluster, 0, "pay", "--file", path.name, "--yes", "--allow-duplicates", "--retry-timeout", "45s"
            )
            print(
                f"{reference}: exit code {result.returncode} after {time.monotonic() - start_time:.1f} s: {result.stderr.strip()[-150:]!r}"
            )
        responses = [leader.call_api("GET", "/v1/balance") for _ in range(20)]
        print(
            f"mean time of GET /v1/balance: {sum(response.end - response.start for response in responses) / 20:.3f} s"
        )
        require_value(results["Storage"].returncode == 0, "a row with another reference is paid")
        if results["Gate fee"].returncode != 0:
            return "the run failed before it submitted its row"


run_reproduction(reproduce_bug)
