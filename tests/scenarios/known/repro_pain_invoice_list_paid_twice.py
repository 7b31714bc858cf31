# fixed:
# fixed: --overflow
# fixed: --overflow --lost-disk
"""A pain.001 transaction that names several invoices gets no duplicate check, so `--yes` pays them twice.

Each case sends a file, and then one that has the same invoice under a new EndToEndId.
`--control` keeps only the first RfrdDocInf of each transaction.
With `--overflow`, the repeated invoice is the last of more than the reference and the memo hold.
With `--lost-disk`, the payer loses its only disk between the two files.
"""

from support.client_calls import *

CASES = {
    "repeated_list": (["A-1", "A-2"], ["A-1", "A-2"]),
    "invoice_then_list": (["B-1"], ["B-1", "B-2"]),
    "list_then_invoice": (["C-1", "C-2"], ["C-1"]),
    "one_invoice_in_two_blocks": (["D-1", "D-1"], ["D-1", "D-1"]),
}
if "--overflow" in sys.argv:
    CASES = {"overflow": ([f"INVOICE-{number}" for number in range(1000, 1200)], ["INVOICE-1199"])}


def create_document(payment_id, invoices):
    blocks = "".join(
        f"<Strd><RfrdDocInf><Tp><CdOrPrtry><Cd>CINV</Cd></CdOrPrtry></Tp><Nb>{invoice}</Nb></RfrdDocInf></Strd>"
        for invoice in invoices[: 1 if IS_CONTROL else None]
    )
    return f"""<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
<GrpHdr><MsgId>{payment_id}</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr>
<PmtInf><PmtMtd>TRF</PmtMtd><Dbtr><Nm>member-0</Nm></Dbtr>
<CdtTrfTxInf><PmtId><EndToEndId>{payment_id}</EndToEndId></PmtId><Amt><InstdAmt Ccy="EUR">30.00</InstdAmt></Amt>
<Cdtr><Nm>member-1</Nm></Cdtr><RmtInf>{blocks}</RmtInf></CdtTrfTxInf></PmtInf></CstmrCdtTrfInitn></Document>"""


def reproduce_bug():
    violations = []
    with create_cluster() as cluster:
        node = cluster.nodes[0]

        def pay_invoices(payment_id, invoices, *options):
            path = write_file(cluster, f"{payment_id}.xml", create_document(payment_id, invoices))
            return run_client(cluster, [node], "pay", "--file", path, "--yes", *options)

        for name, (first_invoices, second_invoices) in CASES.items():
            result = pay_invoices(f"{name}-first", first_invoices)
            require_value(result.returncode == 0, f"the first file of {name} is paid: {result.stderr}")
            if "--lost-disk" in sys.argv:
                node.replace_disk()
                start_member(cluster, 0)
                is_recovered = wait_until(
                    lambda name=name: node.get_payment_status(f"{name}-first") in PAID_STATUSES, 30
                )
                require_value(is_recovered, "the first payment is recovered")
            result = pay_invoices(f"{name}-second", second_invoices)
            print_log(name, result.returncode, repr(result.stderr[:120]))
            if node.get_payment_status(f"{name}-second") in PAID_STATUSES:
                violations.append(name)
    return violations and f"an invoice was paid twice without --allow-duplicates in {violations}"


run_reproduction(reproduce_bug)
