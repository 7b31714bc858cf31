# fixed: --delimiter
# fixed: --truncated
"""A CSV file that ends inside a quoted amount, or has an unquoted `;`, tab or `|` in a text, pays another amount.

`--truncated` and `--delimiter` select one cause. `--control` uses the complete files and quotes the texts.
"""

from support.client_calls import *

EXPECTED_MINOR = "125000"


def list_cases():
    """Returns the text of each file by the id of its row."""
    cases = {}
    if "--delimiter" not in sys.argv:
        for payment_id, start, rest in (("grouped", '"1,25', '0.00"\n'), ("plain", '"125', '0.00"\n')):
            cases[payment_id] = f'"id","payee","amount"\n"{payment_id}","member-1",{start}' + (
                rest if IS_CONTROL else ""
            )
    if "--truncated" not in sys.argv:
        for payment_id, delimiter in (("semicolon", ";"), ("tab", "\t"), ("bar", "|")):
            reference = f"Invoices 88{delimiter} 89"
            rows = [
                ["id", "payee", "reference", "amount", "memo"],
                [payment_id, "member-1", f'"{reference}"' if IS_CONTROL else reference, "1250.00"],
            ]
            cases[payment_id] = "".join(delimiter.join(row) + "\n" for row in rows)
    return cases


def reproduce_bug():
    problems = []
    with Cluster(options=["--replicas", "1", "--block-interval", "500ms"]) as cluster:
        for payment_id, text in list_cases().items():
            result = run_client(
                cluster, cluster.members[0], "pay", "--file", write_file(cluster, f"{payment_id}.csv", text), "--yes"
            )
            payment = get_payment(cluster.members[0][0], payment_id)
            require_value(not IS_CONTROL or result.returncode == 0, f"the valid file is paid: {result.stderr}")
            if payment.get("amount_minor", EXPECTED_MINOR) != EXPECTED_MINOR:
                problems.append(
                    f"{payment_id}: {payment['status']} with amount_minor {payment['amount_minor']}, exit status {result.returncode}"
                )
    return problems and f"expected a refusal or amount_minor {EXPECTED_MINOR}; " + "; ".join(problems)


run_reproduction(reproduce_bug)
