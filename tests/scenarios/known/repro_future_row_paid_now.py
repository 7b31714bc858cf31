"""A row with a future payment date is paid at once. With --control, it has an ISO date in `payment date`."""

from support.payment_files import check_cases, select_input
from support.prelude import *


def build_case(column, value):
    column, value = select_input((column, value), ("payment date", "2031-03-15"))
    return f"id,payee,amount,{column}\n@a,member-1,1.00,{value}\n", [0]


CASES = {
    "name in Swedish": build_case("Betalningsdatum", "2031-03-15"),
    "name in Danish": build_case("Betalingsdato", "15.03.2031"),
    "name in Dutch": build_case("Betaaldatum", "15-03-2031"),
    "format YY-MM-DD": build_case("payment date", "31-03-15"),
    "format DDMMYY without its leading zero": build_case("payment date", "10331"),
    "other column with an offset": build_case("date", "2031-03-15+02:00"),
    "other column with a Finnish time": build_case("Maksupäivä", "15.3.2031 0.00.00"),
    "other column with a serial number": build_case("date", "47922"),
}

run_reproduction(lambda: check_cases(CASES))
