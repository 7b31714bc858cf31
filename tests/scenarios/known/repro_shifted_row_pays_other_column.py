"""An unquoted delimiter in a text makes another column the amount. With --control, the text is quoted."""

from support.payment_files import check_cases, select_input
from support.prelude import *

QUOTE = select_input("", '"')
CASES = {
    "decimal column": ("id,payee,reference,vat,amount,memo\n@a,member-1,<Freight, Oulu>,240.00,1250.00\n", [0, 125000]),
    "empty column": (
        "id,payee,reference,memo,invoice,amount,leg\n@a,member-1,<Freight, Oulu>,,270089,1250.00\n",
        [0, 125000],
    ),
    "semicolon": ("id;payee;reference;invoice;amount;memo\n@a;member-1;<Freight; Oulu>;270089;1250,00\n", [0, 125000]),
    "date in next column": (
        "id,payee,reference,amount,due date\n@a,member-1,270087,500.00,2020-01-05\n@b,member-1,<270088,270089>,1250.00\n",
        [0, 175000],
    ),
    "grouped number in text": ("id,payee,reference,amount,memo\n@a,member-1,<Part of 1,750.00>,500.00\n", [0, 50000]),
    "payee after amount": (
        "id,reference,amount,broker,payee,memo\n@a,<Invoices 88, 89>,1250.00,member-2,member-1\n",
        [0, 125000],
    ),
}
CASES = {name: (text.replace("<", QUOTE).replace(">", QUOTE), totals) for name, (text, totals) in CASES.items()}

run_reproduction(lambda: check_cases(CASES))
