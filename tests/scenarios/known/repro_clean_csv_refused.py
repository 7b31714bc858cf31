"""Files in EUR whose dates are all in the past are refused.

With --control, each file has another spelling of the same value.
"""

from support.payment_files import check_cases, select_input
from support.prelude import *

os.environ["TZ"] = "UTC"
CREATION_TIME = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(time.time() - 5))
PREVIOUS_YEAR = time.gmtime().tm_year - 1


def create_case(column, field):
    return f"id,payee,amount,{column}\n@a,member-1,10.00,{field}\n", [1000]


def create_title_case(title):
    return f"{title}\nid,payee,amount\n@a,member-1,10.00\n", [1000]


CASES = {
    "past time with a space before its offset": create_case(
        "created_at", f"{CREATION_TIME}{select_input(' ', '')}+00:00"
    ),
    "past time with a zone name": create_case("created_at", CREATION_TIME + select_input(" CET", "")),
    "DD-MM-YY invoice date": create_case("Factuurdatum", f"31-01-{select_input(PREVIOUS_YEAR % 100, PREVIOUS_YEAR)}"),
    "number in a column whose name ends with day": create_case("Rate per day", select_input("50000", "50000.00")),
    "title with a unit of length": create_title_case(f"Freight in March (distances in {select_input('km', 'miles')})"),
    "title with EUR and a unit of mass": create_title_case(
        f"Payments in EUR; weights in {select_input('MT', 'tonnes')}"
    ),
}

run_reproduction(lambda: check_cases(CASES))
