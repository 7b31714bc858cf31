# open:
"""A row is paid at once if its column `Date` has a future date with directional marks, or in an unsupported field order.

These are formats of CLDR. `--control` uses the same date without directional marks, or with the day first.
"""

from support.payment_files import *

DATE_FORMATS = {
    "Arabic": select_input("15\u200f/03\u200f/{}", "15/03/{}"),
    "Latvian": select_input("{}. gada 15. marts", "15. marts {}"),
    "Kazakh": select_input("{}\u202fж. 15 наурыз", "15 наурыз {}"),
}


def reproduce_bug() -> str:
    year = time.gmtime().tm_year + 1
    template = "id,payee,amount,Date\n@a,member-1,1.00,{}\n"
    return check_cases({name: (template.format(text.format(year)), [0]) for name, text in DATE_FORMATS.items()})


run_reproduction(reproduce_bug)
