# fixed:
# fixed: --other-leg
"""A reformatted date id is paid again if another row of the file has the same digits, as `1/11/2026` and `11/1/2026` do.

`--control` gives that other row the id `1/13/2026`. With `--other-leg`, it also has another leg.
"""

from support.payment_files import *

LEG = 2 if "--other-leg" in sys.argv else 1
PREFIX = f"id,payee,amount,leg\n{select_input('1/11/2026', '1/13/2026')},member-1,1.00,{LEG}\n"


def reproduce_bug() -> str | None:
    with create_cluster() as cluster:
        require_value(pay_file(cluster, PREFIX + "2026-11-01,member-1,1.00,1\n")[1] == 200, "the original file is paid")
        result, total = pay_file(cluster, PREFIX + "11/1/2026,member-1,1.00,1\n")
        if total:
            return f"2026-11-01 is paid again as 11/1/2026, with exit code {result.returncode}"


run_reproduction(reproduce_bug)
