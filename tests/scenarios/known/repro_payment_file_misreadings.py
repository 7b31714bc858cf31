"""Payment files that pay a wrong amount, too early, without a currency, or twice.

Each case is a list of files and the totals that may be paid. `--control` sends the well-formed counterpart of each.
`--case PREFIX` selects cases by name.
"""

from support.prelude import *


def build_pain_file(message_id, end_to_end_id, currency_attribute=' Ccy="EUR"'):
    return f"""<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
<GrpHdr><MsgId>{message_id}</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr>
<PmtInf><PmtInfId>1</PmtInfId><PmtMtd>TRF</PmtMtd><Dbtr><Nm>member-0</Nm></Dbtr><CdtTrfTxInf>
<PmtId><EndToEndId>{end_to_end_id}</EndToEndId></PmtId><Amt><InstdAmt{currency_attribute}>5.00</InstdAmt></Amt>
<Cdtr><Nm>member-1</Nm></Cdtr></CdtTrfTxInf></PmtInf></CstmrCdtTrfInitn></Document>"""


def select_input(trigger, control):
    return control if IS_CONTROL else trigger


NON_ASCII_FILE = "id,payee,amount,memo\nMüller-7,member-1,5.00,Freight\n"
CASES = {
    "amount 1,250k": (
        [(f"id,payee,amount,reference\nsplit,member-1,{select_input('1,250k', '5.00,text')}\n",)],
        select_input([0], [500]),
    ),
    "wrong encoding": (
        [(NON_ASCII_FILE,), (NON_ASCII_FILE, "--encoding", select_input("windows-1252", "utf-8"))],
        [500],
    ),
    "column date": (
        [(f"id,payee,amount,{select_input('date', 'payment date')}\nfuture,member-1,5.00,2099-01-01\n",)],
        [0],
    ),
    "no Ccy": ([(build_pain_file("M1", "no-currency", select_input("", ' Ccy="USD"')),)], [0]),
    "leading zero": (
        [(f"id,payee,amount\n{row_id},member-1,5.00\n",) for row_id in ("00123", select_input("123", "00123"))],
        [500],
    ),
    "NOTPROVIDED": (
        [(build_pain_file(message_id, "NOTPROVIDED"),) for message_id in ("M2", select_input("M3", "M2"))],
        [0, 500],
    ),
}


def reproduce_bug():
    with create_cluster() as cluster:
        node, violations = cluster.nodes[0], []
        os.environ["KUPARI_TOKEN"] = node.token
        for case_index, (name, (files, allowed_totals)) in enumerate(CASES.items()):
            if not name.startswith(get_argument("--case", "")):
                continue
            balance = get_saved_balance(node)
            for text, *options in files:
                path = os.path.join(cluster.root_directory, f"run-{case_index}.txt")
                with open(path, "w", encoding="utf-8") as output:
                    output.write(text)
                result = cluster.run_command(
                    "pay", "--file", path, "--yes", "--url", f"http://127.0.0.1:{node.port}", *options
                )
            total = balance - get_saved_balance(node)
            print_log(
                f"{name}: paid {total}, exit code {result.returncode},",
                [line[:160] for line in result.stderr.splitlines() if "warning" in line.lower() or result.returncode],
            )
            if total not in allowed_totals:
                violations.append(f"{name} paid {total}, expected {allowed_totals}")
        return "; ".join(violations)


run_reproduction(reproduce_bug)
