"""A pain.001 transaction is not paid before its ReqdExctnDt.

ReqdExctnDt is three hours ahead in Los Angeles and has no offset. TZ has a space instead of the underscore,
so it names no zone of the database; the file must then be refused. With --control, TZ is spelled correctly.
"""

import datetime
import pathlib
import sys
import zoneinfo

sys.dont_write_bytecode = True
from support.outside import *

TIME_ZONE = "America/Los_Angeles" if IS_CONTROL else "America/Los Angeles"
DOCUMENT = """<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
<GrpHdr><MsgId>run-1</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr>
<PmtInf><PmtInfId>group-1</PmtInfId><PmtMtd>TRF</PmtMtd><ReqdExctnDt><DtTm>{due_time}</DtTm></ReqdExctnDt>
<Dbtr><Nm>member-0</Nm></Dbtr><CdtTrfTxInf><PmtId><EndToEndId>leg-1</EndToEndId></PmtId>
<Amt><InstdAmt Ccy="EUR">1250.00</InstdAmt></Amt><Cdtr><Nm>member-1</Nm></Cdtr></CdtTrfTxInf></PmtInf>
</CstmrCdtTrfInitn></Document>
"""


def reproduce_fault():
    due_time = datetime.datetime.now(zoneinfo.ZoneInfo("America/Los_Angeles")) + datetime.timedelta(hours=3)
    with Cluster(options=["--block-interval", "1s"]) as cluster:
        payer, path = cluster.members[0][0], pathlib.Path(cluster.root_directory, "run.xml")
        path.write_text(DOCUMENT.format(due_time=f"{due_time:%Y-%m-%dT%H:%M:%S}"))
        result = run_client(payer, "pay", "--file", path, "--yes", environment={"TZ": TIME_ZONE})
        status = payer.get_payment_status("leg-1")
        print(f"TZ={TIME_ZONE!r}: exit {result.returncode}, status {status}\n{result.stderr.strip()}")
        require_value(
            status in ("not_found", "queued", "pending", "saved", "settled"),
            f"the lookup is answered, but got {status}",
        )
        if status not in ("not_found", "queued"):
            return f"the payment is {status} three hours before its ReqdExctnDt, {due_time:%H:%M %Z}"


report_verdict(reproduce_fault)
