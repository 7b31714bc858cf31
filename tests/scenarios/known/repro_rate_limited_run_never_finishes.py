"""With `max_bulk_rows_per_second = 200`, every repeat of a 4,100-row run stops after the same 4,000 rows.

`--control` keeps the default rate.
"""

from support.client_calls import *

ROW_COUNT, RUN_COUNT = 4100, 3


def reproduce_bug():
    cluster = create_cluster()
    if not IS_CONTROL:
        set_config_values(cluster.members[0][0].config_file, max_bulk_rows_per_second=200)
    with cluster:
        path = write_file(
            cluster,
            "run.csv",
            "id,payee,amount\n" + "".join(f"row-{index},member-1,0.01\n" for index in range(ROW_COUNT)),
        )
        for _ in range(RUN_COUNT):
            result = run_client(cluster, cluster.members[0], "pay", "--file", path, "--yes")
            print(result.stdout.strip(), result.stderr.splitlines()[-1])
            if result.returncode == 0:
                return None
            require_value("rate_limited" in result.stderr, "the run stops at the rate limit")
        return f"after {RUN_COUNT} runs, {len(list_received_ids(cluster.members[1][0]))} of {ROW_COUNT} rows are paid"


run_reproduction(reproduce_bug)
