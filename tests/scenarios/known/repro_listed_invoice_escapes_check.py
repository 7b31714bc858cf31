# fixed:
# fixed: --only-digits
# fixed: --own-leg
"""A pain.001 transaction that lists several invoices still pays one twice under `--yes`.

By default, the invoice numbers contain spaces; `--control` replaces those with hyphens. With `--only-digits`, they look like `123 456`.
With `--own-leg`, the file's own leg 1 of the first invoice hides a manual payment of the second; `--control` reverses the list.
"""

from support.client_calls import *


def create_transaction(payment_id, invoices, leg=None):
    blocks = "".join(f"<Strd><RfrdDocInf><Nb>{invoice}</Nb></RfrdDocInf></Strd>" for invoice in invoices)
    blocks += f"<Strd><AddtlRmtInf>leg {leg}</AddtlRmtInf></Strd>" if leg else ""
    return f"""<CdtTrfTxInf><PmtId><EndToEndId>{payment_id}</EndToEndId></PmtId>
<Amt><InstdAmt Ccy="EUR">30.00</InstdAmt></Amt><Cdtr><Nm>member-1</Nm></Cdtr><RmtInf>{blocks}</RmtInf></CdtTrfTxInf>"""


def pay_transactions(cluster, *transactions):
    text = f"""<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
<GrpHdr><MsgId>run</MsgId><NbOfTxs>{len(transactions)}</NbOfTxs></GrpHdr><PmtInf><PmtMtd>TRF</PmtMtd>
<Dbtr><Nm>member-0</Nm></Dbtr>{"".join(transactions)}</PmtInf></CstmrCdtTrfInitn></Document>"""
    return run_client(cluster, cluster.nodes[:1], "pay", "--file", write_file(cluster, "run.xml", text), "--yes")


def check_own_leg(cluster):
    first_leg = create_transaction("leg-1", ["G-1"], leg=1)
    require_value(pay_transactions(cluster, first_leg).returncode == 0, "leg 1 is paid")
    submit_saved_payment(cluster.nodes[0], "manual", "member-1", 1500, invoice="G-2", leg="2")
    invoices = sorted(["G-1", "G-2"], reverse=IS_CONTROL)
    pay_transactions(cluster, first_leg, create_transaction("leg-2", invoices, leg=2))
    return ["G-2"] if cluster.nodes[0].get_payment_status("leg-2") in PAID_STATUSES else []


def check_spaces(cluster):
    repeated_invoices = []
    lists = [["RE 2027 001", "RE 2027 002"], ["2027 / 11", "2027 / 12"], ["501 A", "501 B"], ["2026 31", "2026 32"]]
    for index, invoices in enumerate([["123 456", "123 457"]] if "--only-digits" in sys.argv else lists):
        numbers = [invoice.replace(" ", "-") for invoice in invoices] if IS_CONTROL else invoices
        result = pay_transactions(cluster, create_transaction(f"first-{index}", numbers))
        require_value(result.returncode == 0, f"first-{index} is paid: {result.stderr}")
        pay_transactions(cluster, create_transaction(f"second-{index}", numbers))
        if cluster.nodes[0].get_payment_status(f"second-{index}") in PAID_STATUSES:
            repeated_invoices += numbers
    return repeated_invoices


def reproduce_bug():
    with create_cluster() as cluster:
        invoices = check_own_leg(cluster) if "--own-leg" in sys.argv else check_spaces(cluster)
    return invoices and f"{invoices} paid twice without --allow-duplicates"


run_reproduction(reproduce_bug)
