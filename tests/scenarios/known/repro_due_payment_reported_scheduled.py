"""A run whose date passed long ago exits 0 as "scheduled" while the member is cut off, and nothing is paid.

The member loses its links to the ledger and the other members. Its nodes then restart in turn, so no recovery starts.
`--control` leaves the restarts out: the command then exits 1 with "may still be paid".
"""

from support.client_calls import *

DOCUMENT = """<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
<GrpHdr><MsgId>RUN-1</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr>
<PmtInf><PmtMtd>TRF</PmtMtd><ReqdExctnDt><Dt>2024-01-05</Dt></ReqdExctnDt><Dbtr><Nm>member-0</Nm></Dbtr>
<CdtTrfTxInf><PmtId><EndToEndId>INV-1</EndToEndId></PmtId><Amt><InstdAmt Ccy="EUR">12.50</InstdAmt></Amt><Cdtr><Nm>member-1</Nm></Cdtr></CdtTrfTxInf>
</PmtInf></CstmrCdtTrfInitn></Document>"""


def reproduce_bug():
    with create_cluster(replica_count=3) as cluster:
        nodes = cluster.members[0]
        cluster.ledger.kill()
        cluster.partition_members([0], [1, 2, 3])
        for node in [] if IS_CONTROL else nodes:
            node.kill()
            time.sleep(2)
            node.start()
            require_value(
                wait_until(
                    lambda: all(sibling.call_api("GET", "/readyz?scope=node").status == 200 for sibling in nodes), 30
                ),
                "the nodes are in sync",
            )
            time.sleep(2)
        path = write_file(cluster, "run.xml", DOCUMENT)
        result = run_client(cluster, nodes, "pay", "--file", path, "--yes", "--wait", "3s")
        print(result.returncode, result.stdout, result.stderr)
        payment = get_payment(nodes[0], "INV-1")
        require_value(payment.get("status") in ("queued", "pending"), f"the payment is accepted, got {payment}")
        if result.returncode == 0:
            return f"exit status 0, but the payment due on {payment['process_after']} is {payment['status']}, waiting on {payment['waiting_on']}"


run_reproduction(reproduce_bug)
