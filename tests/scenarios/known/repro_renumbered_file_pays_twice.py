# fixed:
# fixed: --appended
"""With --yes, a new row with a duplicate warning must stop the run.

Trigger: a file is exported again with a new first row, so the id of the paid invoice changes from 1 to 2, and another
row has the id 1. With --control, that other row has the id 3.
--appended: the file keeps its paid row, and gains one with the same amount and the invoice as its reference. With
--control, it has only the new row.
"""

from support.payment_files import pay_file, select_input
from support.prelude import *

HEADER, PAID_ROW = "id,payee,amount,invoice,reference\n", "1,member-1,100.00,INV-88,\n"


def reproduce_bug():
    with create_cluster() as cluster:
        require_value(pay_file(cluster, HEADER + PAID_ROW)[1] == 10000, "the first file is paid")
        if "--appended" in sys.argv:
            rows = select_input(PAID_ROW, "") + "2,member-1,100.00,,INV-88\n"
        else:
            rows = f"{select_input(1, 3)},member-2,5.00,INV-12,\n2,member-1,100.00,INV-88,\n"
        result, total = pay_file(cluster, HEADER + rows)
        print_log(f"exit code {result.returncode}: {result.stderr}")
        if total >= 10000:
            return "INV-88 is paid twice without --allow-duplicates"


run_reproduction(reproduce_bug)
