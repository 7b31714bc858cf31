"""A delayed pain.001 row with InstrPrty HIGH, stored as data version 4 did, is rejected when its run is repeated."""

from support.client_calls import *

TEXT = """<Document><CstmrCdtTrfInitn><GrpHdr><MsgId>run</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr>
<PmtInf><PmtMtd>TRF</PmtMtd><PmtTpInf><InstrPrty>HIGH</InstrPrty></PmtTpInf><ReqdExctnDt><Dt>2020-01-01</Dt></ReqdExctnDt>
<Dbtr><Nm>member-0</Nm></Dbtr><CdtTrfTxInf><PmtId><EndToEndId>row</EndToEndId></PmtId>
<Amt><InstdAmt Ccy="EUR">7.00</InstdAmt></Amt><Cdtr><Nm>member-1</Nm></Cdtr></CdtTrfTxInf></PmtInf>
</CstmrCdtTrfInitn></Document>"""
DUE_TIME = "2020-01-05T00:00:00Z"


def reproduce_bug():
    with create_cluster() as cluster:
        submit_saved_payment(cluster.nodes[0], "row", "member-1", 700, priority="high", process_after=DUE_TIME)
        path = write_file(cluster, "run.xml", TEXT)
        result = run_client(cluster, cluster.members[0], "pay", "--file", path, "--yes", "--process-after", DUE_TIME)
        print_log(result.stderr)
        status = read_result_rows(path)[0]["status"]
        if status not in PAID_STATUSES:
            return f"the paid row is reported as {status}"


run_reproduction(reproduce_bug)
