"""After a restore, the member has recovered the hashes of two confirmed cancellations, but answers as if it had not.

`kupari pay` exits 0 and calls the restored payment scheduled, also after a confirmation. A check calls the forgotten id new.
`--control` restarts the member instead.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster:
        node, process_after = cluster.nodes[0], format_time(time.time() + 3600)

        def run_pay(payment_id):
            arguments = [
                "--id",
                payment_id,
                "--payee",
                "member-1",
                "--amount",
                "7.00",
                "--process-after",
                process_after,
            ]
            return cluster.run_command("pay", "--url", f"http://127.0.0.1:{node.port}", "--wait", "1s", *arguments)

        os.environ["KUPARI_TOKEN"] = node.token
        result = run_pay("restored")
        require_value(result.returncode == 0, f"pay: {result.stderr}")
        backup_directory = create_backup(cluster, node)
        run_pay("forgotten")
        for payment_id in ("restored", "forgotten"):
            require_value(cancel_payment(node, payment_id).status == 200, "the cancellation gets 200")
        node.kill()
        if not IS_CONTROL:
            restore_node(cluster, node, backup_directory)
        start_member(cluster, 0)
        violations = []
        row = {"id": "forgotten", "payee": "member-1", "amount_minor": "700", "process_after": process_after}
        if node.call_api("POST", "/v1/payment-checks", [row]).body.get("data") == [{}]:
            violations.append(
                f"a check calls a cancelled id new, and its lookup is {node.get_payment_status('forgotten')}"
            )
        node.call_api("POST", "/v1/payments/restored/confirm")
        result = run_pay("restored")
        if result.returncode == 0:
            violations.append(f"kupari pay exits 0 for a cancelled id: {result.stdout.split()}")
        return "; ".join(violations)


run_reproduction(reproduce_bug)
