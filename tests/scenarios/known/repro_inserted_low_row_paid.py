# open:
"""In a fully paid file of over 4,000 `normal` rows, `--yes` pays an inserted `low` row with a new leg of a paid invoice.

`--control` gives the inserted row the priority `normal`.
"""

from support.client_calls import *

PRIORITY = "normal" if IS_CONTROL else "low"
ROWS = ["fee,member-1,0.01,FEE,,normal"] + [f"row-{index},member-1,0.01,INV-{index},1,normal" for index in range(4_100)]
INSERTED_ROW = f"inserted,member-1,0.01,INV-7,2,{PRIORITY}"


def reproduce_bug() -> str | None:
    with create_cluster() as cluster:
        node = cluster.nodes[0]

        def pay_rows(rows: list[str]):
            path = write_file(cluster, "run.csv", "\n".join(["id,payee,amount,invoice,leg,priority", *rows]))
            return run_client(cluster, [node], "pay", "--file", path, "--yes")

        result = pay_rows(ROWS)
        require_value(result.returncode == 0, f"the original file is paid: {result.stderr[-300:]}")
        result = pay_rows([*ROWS[:5], INSERTED_ROW, *ROWS[5:]])
        if node.get_payment_status("inserted") in PAID_STATUSES:
            return f"the inserted row for INV-7 is paid without --allow-duplicates, with exit code {result.returncode}"
        require_value("may pay an invoice twice" in result.stderr, f"the inserted row is a duplicate: {result.stderr}")


run_reproduction(reproduce_bug)
