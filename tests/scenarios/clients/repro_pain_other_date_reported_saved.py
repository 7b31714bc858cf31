# fixed:
# fixed: --both-delayed
"""In a pain.001 file, "an id that was submitted with another date is `rejected`".

Trigger: two files have the same EndToEndId and amount, and dates a month apart. Both runs have the same
--process-after, which is later than the first date. With --control, neither run has that option.
With --both-delayed, it is later than both dates.
"""

import datetime
import sys
import time

sys.dont_write_bytecode = True
from support.clients import *

DELAY_SECONDS = 60 * 86400 if "--both-delayed" in sys.argv else -60
TEMPLATE = """<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
<GrpHdr><MsgId>RUN-{day}</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr>
<PmtInf><ReqdExctnDt><Dt>{day}</Dt></ReqdExctnDt><Dbtr><Nm>member-0</Nm></Dbtr>
<CdtTrfTxInf><PmtId><EndToEndId>RENT</EndToEndId></PmtId><Amt><InstdAmt Ccy="EUR">900.00</InstdAmt></Amt>
<Cdtr><Nm>member-1</Nm></Cdtr></CdtTrfTxInf></PmtInf></CstmrCdtTrfInitn></Document>
"""


def reproduce_bug():
    with Cluster(options=FAST_BLOCKS + ("--replicas", "1")) as cluster:
        options, statuses = () if IS_CONTROL else ("--process-after", format_time(time.time() + DELAY_SECONDS)), []
        for day_offset in (-1, 30):
            day = datetime.date.today() + datetime.timedelta(days=day_offset)
            path = write_file(cluster, f"{day}.xml", TEMPLATE.format(day=day))
            result = run_command(cluster, 0, "pay", "--file", path.name, "--yes", *options)
            statuses.append(read_result_rows(path)[0]["status"])
            print(f"{day}: exit code {result.returncode}, status {statuses[-1]}: {result.stdout.strip()}")
        require_value(
            statuses[0] == ("queued" if options and DELAY_SECONDS > 0 else "saved"), "the first file is accepted"
        )
        if statuses[1] != "rejected":
            return f"next month's row is reported as {statuses[1]} with exit code {result.returncode}, and will never be paid"


run_reproduction(reproduce_bug)
