"""A pain.001 value that is entirely inside another element is refused instead of being treated as absent.

One file has a wrong `CtrlSum`, and one has another member as `Dbtr/Nm`. With --control, neither value is wrapped in an element.
"""

from support.payment_files import pay_file
from support.prelude import *

DOCUMENT = (
    '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>'
    "<GrpHdr><MsgId>{name}</MsgId><NbOfTxs>1</NbOfTxs><CtrlSum>{CtrlSum}</CtrlSum></GrpHdr>"
    "<PmtInf><PmtMtd>TRF</PmtMtd><Dbtr><Nm>{Dbtr}</Nm></Dbtr><CdtTrfTxInf><PmtId><EndToEndId>{name}</EndToEndId></PmtId>"
    '<Amt><InstdAmt Ccy="EUR">125.00</InstdAmt></Amt><Cdtr><Nm>member-1</Nm></Cdtr></CdtTrfTxInf></PmtInf>'
    "</CstmrCdtTrfInitn></Document>"
)
VALID_VALUES, INVALID_VALUES = {"CtrlSum": "125.00", "Dbtr": "member-0"}, {"CtrlSum": "9.99", "Dbtr": "member-2"}


def reproduce_bug() -> str | None:
    with create_cluster() as cluster:
        failures = []
        for name, value in INVALID_VALUES.items():
            text = value if IS_CONTROL else f"<Value>{value}</Value>"
            result, total = pay_file(cluster, DOCUMENT.format(name=name, **VALID_VALUES | {name: text}))
            print_log(result.stderr.strip())
            if total:
                failures.append(f"the file with {name} {text} paid {total} minor units, expected 0")
        return "; ".join(failures) or None


run_reproduction(reproduce_bug)
