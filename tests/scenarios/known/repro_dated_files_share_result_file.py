"""Two payment files whose names differ only after the last dot share a default result file."""

from support.client_calls import *


def reproduce_bug():
    with create_cluster() as cluster:
        for day in ("2027-01-07", "2027-01-08"):
            path = write_file(cluster, f"pay.{day}", f"id,payee,amount\nrow-{day},member-1,1.00\n")
            result = run_client(cluster, cluster.members[0], "pay", "--file", path, "--yes", "--stable-ids")
            require_value(result.returncode == 0, result.stderr)
        if len(list(path.parent.glob("*.result.csv"))) != 2:
            return "the second run replaced the results of the first"


run_reproduction(reproduce_bug)
