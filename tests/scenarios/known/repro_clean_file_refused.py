"""Well-formed files with all fields in every row are refused. With --control, one column has another value."""

from support.payment_files import check_cases, select_input
from support.prelude import *

YEAR = time.gmtime().tm_year + 1


def build_case(columns, trigger, control, title=""):
    cells = select_input(trigger, control)
    rows = f"@a,member-1,INV-88,1250,{cells}\r\n@b,member-2,INV-89,80.5,{cells}\r\n"
    return f"{title}id,payee,invoice,amount,{columns}\r\n{rows}", [133050]


CASES = {
    "amount before a VAT rate": build_case("currency,vat", "EUR,24%", "EUR,standard"),
    "amount before a weight": build_case("currency,memo,tonnes", "EUR,Freight,12.5", "EUR,Freight,12"),
    "currency from a weight unit": build_case("unit", "KGS", "KG"),
    "currency from a first name": build_case("approved by", "Bob", "Ann"),
    "currency from a company name": build_case(
        "memo", "toll", "toll", select_input("TOP", "Top") + " Logistics Oy,,,,\r\n"
    ),
    "date from a sort code": build_case("sort code", "20-11-45", "20-45-45"),
    "date in Hungarian format": build_case("payment date", "2020. 01. 15.", "2020-01-15"),
    "date with a Finnish time": build_case("payment date", "15.1.2020 0.00.00", "15.1.2020"),
    "date with an offset": build_case("payment date", "2020-01-15+02:00", "2020-01-15"),
    "date whose order another row shows": (
        (
            "id,payee,amount,payment date,process_after\n@a,member-1,1.00,12/28/2020,\n"
            f"@b,member-1,2.00,1/{select_input(5, 1)}/{YEAR},{YEAR}-01-05T09:00Z\n"
        ),
        [100],
    ),
}

run_reproduction(lambda: check_cases(CASES))
