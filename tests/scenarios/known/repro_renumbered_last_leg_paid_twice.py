"""With --yes, a paid leg that returns under a new id is paid again if it follows that invoice's latest paid leg in the file.

With --control, the second file has only the renumbered row.
"""

from support.payment_files import pay_file, select_input
from support.prelude import *

HEADER, ROW = "id,payee,amount,invoice,shipment,leg\n", "{},member-1,100.00,INV-88,S1,{}\n"


def reproduce_bug():
    with create_cluster() as cluster:
        rows = ROW.format("a", "pickup") + ROW.format("b", "delivery")
        require_value(pay_file(cluster, HEADER + rows)[1] == 20000, "the first file is paid")
        rows = select_input(ROW.format("b", "delivery"), "") + ROW.format("c", "pickup")
        result, total = pay_file(cluster, HEADER + rows)
        print_log(f"exit code {result.returncode}: {result.stderr}")
        if total:
            return "the pickup leg of INV-88 is paid twice without --allow-duplicates"


run_reproduction(reproduce_bug)
