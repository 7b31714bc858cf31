"""A row is paid at once if its future date has a known month, but U+202F before the year's suffix, or `del` before the year.

These are CLDR's long formats of Russian, Ukrainian, Bulgarian and Catalan, and a common Spanish one.
`--control` uses an ASCII space and `de`.
"""

from support.payment_files import *

SPACE, PREPOSITION = select_input(("\u202f", "del"), (" ", "de"))


def reproduce_bug() -> str:
    year = time.gmtime().tm_year + 1
    cells = [
        ("Дата платежа", f"15 марта {year}{SPACE}г."),
        ("Дата платежу", f"15 березня {year}{SPACE}р."),
        ("Дата на плащане", f"15 март {year}{SPACE}г."),
        ("Ejecución", f"15 de marzo {PREPOSITION} {year}"),
        ("Execució", f"15 de març {PREPOSITION} {year}"),
    ]
    return check_cases(
        {column: (f"id,payee,amount,{column}\n@a,member-1,1.00,{date}\n", [0]) for column, date in cells}
    )


run_reproduction(reproduce_bug)
