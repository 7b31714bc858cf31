# fixed:
# fixed: --metadata
"""A CSV column with an empty name is never checked, so its currency or future date is ignored without a warning.

A spreadsheet exports a merged header cell as its name and an empty field. `--metadata` names the column `metadata.*`,
which has the same effect. `--control` names it `x`.
"""

from support.payment_files import *


def reproduce_bug():
    def get_column_name(metadata_key):
        return select_input(f"metadata.{metadata_key}" if "--metadata" in sys.argv else "", "x")

    future_date = format_time(time.time() + 40 * 86400)[:10]
    values = {"currency": "USD", "execution_date": future_date}
    cases = {
        key: (f"id,payee,{get_column_name(key)},amount,reference\n@1,member-1,{value},1250.50,Freight\n", [0])
        for key, value in values.items()
    }
    return check_cases(cases)


run_reproduction(reproduce_bug)
