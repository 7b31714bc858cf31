# fixed:
"""A pain.001 file whose only date is in the future, in an unknown or misplaced element, must not be paid at once.

docs/paying.md: "a file with an unknown or misplaced date element is refused".
With --control, each file has its date in the group's `ReqdExctnDt`.
"""

from support.prelude import *

TEMPLATE = """<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
<GrpHdr><MsgId>RUN-{index}</MsgId><CreDtTm>2024-01-05T09:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr>{message}
<PmtInf><PmtInfId>G</PmtInfId><PmtMtd>TRF</PmtMtd>{group}
<CdtTrfTxInf><PmtId><EndToEndId>INV-{index}</EndToEndId></PmtId><Amt><InstdAmt Ccy="EUR">1.{index:02}</InstdAmt></Amt>
{transaction}<Cdtr><Nm>member-1</Nm></Cdtr></CdtTrfTxInf></PmtInf></CstmrCdtTrfInitn></Document>"""
DATE_ELEMENT = "<ReqdExctnDt><Dt>2999-01-05</Dt></ReqdExctnDt>"
CASES = [
    ("message", DATE_ELEMENT),
    ("group", "<DueDate>05.01.2999</DueDate>"),
    ("group", "<ValueDate>29990105</ValueDate>"),
    ("group", "<PmtTpInf><RqstdDt>2999-01-05</RqstdDt></PmtTpInf>"),
    ("transaction", "<PaymentDate>2999/01/05</PaymentDate>"),
]


def reproduce_bug():
    with create_cluster() as cluster:
        node, paid_cases = cluster.nodes[0], []
        os.environ["KUPARI_TOKEN"] = node.token
        for index, case in enumerate(CASES):
            parent, element = ("group", DATE_ELEMENT) if IS_CONTROL else case
            path = pathlib.Path(cluster.root_directory, f"run-{index}.xml")
            parts = {"message": "", "group": "", "transaction": "", parent: element}
            path.write_text(TEMPLATE.format(index=index, **parts))
            result = cluster.run_command("pay", "--file", path, "--yes", "--url", f"http://127.0.0.1:{node.port}")
            status = node.get_payment_status(f"INV-{index}")
            require_value(status == "queued" or not IS_CONTROL, f"the control is scheduled, got {result.stderr}")
            if status in PAID_STATUSES:
                paid_cases.append(f"{element} in the {parent} (exit status {result.returncode})")
        return paid_cases and "paid at once: " + "; ".join(paid_cases)


run_reproduction(reproduce_bug)
