"""Three documented refusals of a CSV file miss a common spelling, and the file is paid.

With --control, each file has the spelling that is recognized.
"""

from support.payment_files import check_cases, select_input
from support.prelude import *

os.environ["TZ"] = "UTC"
DUE_TIME = time.strftime("%Y-%m-%d 23:59:59", time.gmtime(time.time() + 120))
CASES = {
    "USD in a column of codes that also has RMB": (
        f"id,payee,amount,WAERS\n@a,member-1,20.00,USD\n@b,member-2,300.00,{select_input('RMB', 'CNY')}\n",
        [0],
    ),
    "execution date later today with a zone name": (
        f"id,payee,amount,execution date\n@a,member-1,10.00,{DUE_TIME}{select_input(' UTC', '')}\n",
        [0],
    ),
    "id in scientific notation in lower case": (
        f"id,payee,amount\n1.23457{select_input('e', 'E')}+17,member-1,10.00\n",
        [0],
    ),
}

run_reproduction(lambda: check_cases(CASES))
