"""A pain.001 file without line breaks pays one invoice twice, with --yes and without a warning.

With --control, each transaction of the same file starts on its own line.
"""

from support.payment_files import pay_file, select_input
from support.prelude import *

TRANSACTION = (
    '<CdtTrfTxInf><PmtId><EndToEndId>{}</EndToEndId></PmtId><Amt><InstdAmt Ccy="EUR">125.00</InstdAmt></Amt>'
    "<Cdtr><Nm>member-1</Nm></Cdtr><RmtInf><Strd><RfrdDocInf><Nb>INV-88</Nb></RfrdDocInf></Strd></RmtInf></CdtTrfTxInf>"
)
DOCUMENT = (
    '<?xml version="1.0" encoding="UTF-8"?>\n<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09">'
    "<CstmrCdtTrfInitn><GrpHdr><MsgId>RUN-1</MsgId><NbOfTxs>2</NbOfTxs></GrpHdr>"
    "<PmtInf><PmtMtd>TRF</PmtMtd><Dbtr><Nm>member-0</Nm></Dbtr>{}</PmtInf></CstmrCdtTrfInitn></Document>\n"
)


def reproduce_bug():
    transactions = select_input("", "\n").join(TRANSACTION.format(payment_id) for payment_id in ("E2E-A", "E2E-B"))
    with create_cluster() as cluster:
        result, total = pay_file(cluster, DOCUMENT.format(transactions))
        print_log(f"paid {total}, exit code {result.returncode}: {result.stderr}")
        if total:
            return f"INV-88 is paid twice ({total} minor units) without --allow-duplicates"
        require_value("same payee and invoice" in result.stderr, "the file is refused for its repeated invoice")


run_reproduction(reproduce_bug)
