# fixed:
# fixed: --old-node
"""A file's submitted rows must neither hide a payment outside the file, nor make its new row a duplicate.

Each case checks a file whose last rows are new, before and after an older manual payment of their invoice is cancelled.
The result file shows that the run of the punctuation case was interrupted.
With `--old-node`, a proxy rejects /v1/payment-checks/duplicates, as a node of an earlier version does.
"""

import json

from support.client_calls import *

DUE_TIME = format_time(time.time() + 3600)
INTERRUPTED_RESULT = """line,id,payee,amount,reference,status,sequence,replayed,detail
3,T131-1,member-1,0.01,,unknown,,,repeat the run
"""


def create_csv(rows: list[str]) -> str:
    return "\n".join(["id,payee,amount,invoice,leg", *rows])


def create_transaction(leg: int, invoices: list[str]) -> str:
    blocks = "".join(f"<RfrdDocInf><Nb>{invoice}</Nb></RfrdDocInf>" for invoice in invoices)
    return f"""<CdtTrfTxInf><PmtId><EndToEndId>list-{leg}</EndToEndId></PmtId><Amt><InstdAmt Ccy="EUR">0.01</InstdAmt></Amt>
<Cdtr><Nm>member-1</Nm></Cdtr><RmtInf><Strd>{blocks}<AddtlRmtInf>leg {leg}</AddtlRmtInf></Strd></RmtInf></CdtTrfTxInf>"""


def create_xml(transactions: list[str]) -> str:
    return f"""<CstmrCdtTrfInitn><GrpHdr><MsgId>run</MsgId><NbOfTxs>{len(transactions)}</NbOfTxs></GrpHdr>
<PmtInf><Dbtr><Nm>member-0</Nm></Dbtr>{"".join(transactions)}</PmtInf></CstmrCdtTrfInitn>"""


LEGS = [f"leg-{leg},member-1,0.01,INV-88,{leg}" for leg in range(8_200)]
# The manual payment's fields, the format, the submitted rows and the new rows.
CASES = {
    "many_legs": ({"invoice": "inv 88", "leg": "last"}, create_csv, LEGS[:4_100], LEGS[4_100:]),
    "punctuation": ({"reference": "T131-1"}, create_csv, ["T13-11,member-1,0.01,,"], ["T131-1,member-1,0.01,,"]),
    "list": ({"invoice": "G-1"}, create_xml, [create_transaction(1, ["G-1"])], [create_transaction(2, ["G-1", "G-2"])]),
}


def reject_duplicates_route(data: bytes) -> bytes | None:
    if data.startswith(b"POST /v1/payment-checks/duplicates"):
        problem = {"title": "Not Found", "status": 404, "code": "unknown_route", "detail": "unknown path"}
        body = json.dumps({**problem, "retryable": False})
        return f"HTTP/1.1 404 Not Found\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()


def reproduce_bug() -> str:
    violations = []
    with create_cluster() as cluster:
        node = cluster.nodes[0]
        url = get_url(node)
        if "--old-node" in sys.argv:
            proxy = Proxy(url)
            proxy.request_filter, url = reject_duplicates_route, proxy.url

        def run_command(*arguments: object) -> str:
            result = run_client(cluster, [node], *arguments)
            require_value(result.returncode == 0, f"{arguments} succeeds: {result.stderr[-300:]}")
            return result.stdout

        def schedule_file(text: str, *options: str) -> str:
            path = write_file(cluster, "run.txt", text)
            return run_command("pay", "--file", path, "--process-after", DUE_TIME, *options)

        def count_duplicates(text: str) -> int | str:
            """Returns the count, or the error if the command requires the missing route."""
            options = ["--process-after", DUE_TIME, "--dry-run", "--json", "--url", url]
            result = run_client(cluster, [node], "pay", "--file", write_file(cluster, "run.txt", text), *options)
            require_value(result.returncode == 0 or "unknown_route" in result.stderr, result.stderr[-300:])
            return result.stderr if result.returncode else json.loads(result.stdout)["duplicate_count"]

        for name, (fields, create_file, submitted_rows, new_rows) in CASES.items():
            options = [f"--{field}={value}" for field, value in fields.items()]
            run_command("pay", "--id", name, "--payee=member-1", "--amount=0.01", "--process-after", DUE_TIME, *options)
            schedule_file(create_file(submitted_rows), "--yes", "--allow-duplicates")
            write_file(cluster, "run.result.csv", INTERRUPTED_RESULT)
            text = create_file(submitted_rows + new_rows)
            count_before = count_duplicates(text)
            run_command("cancel", "--id", name)
            if (counts := [count_before, count_duplicates(text)]) != [len(new_rows), 0]:
                violations.append(f"{name} has the duplicate counts {counts}, expected {[len(new_rows), 0]}")
    return "; ".join(violations)


run_reproduction(reproduce_bug)
