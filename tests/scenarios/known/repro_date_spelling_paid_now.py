# fixed:
# fixed: --other-language
"""A row is paid at once if its future date has a weekday's abbreviation, no diacritics or a non-European month name.

`--other-language` uses month names of several words, and an unknown one. `--control` names the column `Execution date`.
"""

from support.payment_files import *


def reproduce_bug():
    prefixes = ["Mo 15.03.", "mar. 16/03/", "15 fevrier ", "15. Maerz ", "15 Agustus "]
    if "--other-language" in sys.argv:
        prefixes = ["15 tháng 3 năm ", "15 Meán Fómhair ", "15 Martius "]
    header, year = f"id,payee,amount,{select_input('Datum', 'Execution date')}", time.gmtime().tm_year + 2
    return check_cases({prefix: (f"{header}\n@a,member-1,1.00,{prefix}{year}\n", [0]) for prefix in prefixes})


run_reproduction(reproduce_bug)
