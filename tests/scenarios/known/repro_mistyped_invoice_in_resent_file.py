"""`--yes` pays a row despite its duplicate warning, if the paid invoice that it mistypes is a row of the same file.

`--control` sends the mistyped row in a file of its own.
"""

from support.payment_files import *

HEADER = "id,payee,amount,invoice\n"
PAID_ROW = "row-1,member-1,123.45,RE-2027-1045\n"


def reproduce_bug() -> str | None:
    with create_cluster() as cluster:
        require_value(pay_file(cluster, HEADER + PAID_ROW)[1] == 12_345, "the first row is paid")
        result, total = pay_file(cluster, HEADER + select_input(PAID_ROW, "") + "row-2,member-1,123.45,RE-20271-045\n")
        if total:
            return f"the row is paid, with exit code {result.returncode}, after: {result.stderr.splitlines()[1]}"


run_reproduction(reproduce_bug)
