"""An ordinary Finnish payment file with a column for the payee's business id (`Y-tunnus`) must be paid, as 0.8.0 did.

The run stops instead, and proposes a profile that maps that column to `invoice`.

--control names the column `Business ID`.
"""

from support.payment_files import *


def reproduce_bug() -> str | None:
    with create_cluster() as cluster:
        column_name = select_input("Y-tunnus", "Business ID")
        text = f"id;payee;amount;reference;{column_name}\na;member-1;12,00;7701;1234567-8\n"
        result, paid_minor = pay_file(cluster, text)
        return None if paid_minor == 1200 else f"the file is refused: {result.stderr[:200]!r}"


run_reproduction(reproduce_bug)
