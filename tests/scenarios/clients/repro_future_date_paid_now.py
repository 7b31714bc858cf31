"""A row with a future date in the documented column `execution date` must not be paid now.

Trigger: the date has a two-digit year, a month name or no separators, as spreadsheets and ERP systems
write it; or `process_after` is present but has passed. With --control, the same day is in the formats
that the command knows.
"""

import datetime
import sys

sys.dont_write_bytecode = True
from support.file_cases import *

DAY = (datetime.date.today() + datetime.timedelta(days=70)).replace(day=15)
FORMATS = (
    ["%Y-%m-%d", "%d.%m.%Y", "%m/%d/%Y"]
    if IS_CONTROL
    else ["%m/%d/%y", "%d.%m.%y", "%d/%m/%y", "%Y%m%d", "%d-%b-%Y", "%d %B %Y", "%Y.%m.%d"]
)
HEADER = "id,payee,amount,execution date\n"
cases = [
    Case(f"{HEADER}date-{index},member-1,900.00,{DAY.strftime(date_format)}\n", [[]])
    for index, date_format in enumerate(FORMATS)
]
if not IS_CONTROL:
    cases.append(
        Case(f"{HEADER}past-option,member-1,900.00,{DAY}\n", [[]], ("--process-after", format_time(time.time() - 3600)))
    )
run_reproduction(lambda: check_cases(cases))
