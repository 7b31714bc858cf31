"""A paid pain.001 row is `rejected` when the same command is repeated with the upgraded program.

The row has `InstrPrty` HIGH, and `--process-after` is later than its `ReqdExctnDt`.
Needs KUPARI_PREVIOUS_BINARY, a build of 26eefdb. With --control, the priority is NORM.
"""

from client_support import *

DOCUMENT = (
    '<?xml version="1.0"?>\n<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>'
    "<GrpHdr><MsgId>RUN-1</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><PmtInf><PmtMtd>TRF</PmtMtd>"
    "<PmtTpInf><InstrPrty>{}</InstrPrty></PmtTpInf><ReqdExctnDt><Dt>2020-01-01</Dt></ReqdExctnDt>"
    "<Dbtr><Nm>member-0</Nm></Dbtr><CdtTrfTxInf><PmtId><EndToEndId>E2E-A</EndToEndId></PmtId>"
    '<Amt><InstdAmt Ccy="EUR">1.00</InstdAmt></Amt><Cdtr><Nm>member-1</Nm></Cdtr></CdtTrfTxInf>'
    "</PmtInf></CstmrCdtTrfInitn></Document>\n"
)


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.nodes[0]
        path = write_file(cluster, "run.xml", DOCUMENT.format("NORM" if IS_CONTROL else "HIGH"))
        arguments = ["pay", "--file", path, "--yes", "--process-after", format_time(time.time() - 60)]
        first_result = run_client(cluster, [node], *arguments, binary=os.environ["KUPARI_PREVIOUS_BINARY"])
        require_value(first_result.returncode == 0, f"the earlier program pays: {first_result.stderr}")
        require_value(node.get_payment_status("E2E-A") in PAID_STATUSES, "E2E-A is paid")
        result = run_client(cluster, [node], *arguments)
        [row] = read_result_rows(path)
        print_log(f"exit code {result.returncode}: {result.stdout}{row}")
        if row["status"] not in PAID_STATUSES:
            return f"E2E-A is paid, but the repeated command reports it as {row['status']}: {row['detail']}"


run_reproduction(reproduce_bug)
