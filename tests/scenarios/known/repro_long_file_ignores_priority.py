"""In a file of more than 4,000 rows, `low` rows take the funds of the file's `high` row, which is then refused.

`--control` has 4,000 rows, which fit one request, with the same shortage of funds.
"""

from support.client_calls import *

LOW_ROW_COUNT = 3_999 if IS_CONTROL else 4_000


def reproduce_bug():
    with create_cluster() as cluster:
        rows = [f"fee-{index},member-1,0.20,low\n" for index in range(LOW_ROW_COUNT)] + ["rent,member-2,500.00,high\n"]
        path = write_file(cluster, "run.csv", "id,payee,amount,priority\n" + "".join(rows))
        run_client(cluster, cluster.members[0], "pay", "--file", path, "--yes", "--on-insufficient-funds", "refuse")
        *low_rows, high_row = read_result_rows(path)
        saved_count = sum(row["status"] == "saved" for row in low_rows)
        if high_row["status"] == "refused":
            return f"the `high` row is refused, and {saved_count} `low` rows of the same file are saved"
        require_value(high_row["status"] == "saved", f"the `high` row is final: {high_row}")


run_reproduction(reproduce_bug)
