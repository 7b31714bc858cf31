"""After a restore, the first refund of a received payment gets a permanent error that denies the payment.

The refund gets 503 while the member fetches the payment again, and the client repeats it. A repeat that arrives after the
leader has recorded the payment, and before it has committed that, is rejected. `--control` restarts the nodes with their own disks.
"""

import collections
import concurrent.futures
import time

from record_cluster import Cluster, require_value, run_reproduction, wait_until

CONNECTION_COUNT, RESTORE_COUNT = 8, 6


def submit_until_answered(node, body, wait="0s"):
    """Repeats `body` after each retryable error, and returns the first other response."""

    def submit_payment():
        response = node.call_api("POST", f"/v1/payments?wait={wait}", body, 30)
        return response.status and not response.body.get("retryable") and response

    return require_value(wait_until(submit_payment, 60, 0.001), f"{body['id']} gets an answer")


def reproduce_bug(is_control):
    with Cluster([10**7] * 4, [2] * 4, ["--block-interval", "500ms"], has_proxies=False) as cluster:
        nodes, customer = cluster.members[0], cluster.members[1][0]
        for attempt in range(2 if is_control else RESTORE_COUNT):
            backup_directory = cluster.root_directory / f"backup-{attempt}"
            cluster.require_command("backup", "--config", nodes[0].config_file, "--output-directory", backup_directory)
            original = submit_until_answered(
                customer, {"id": f"order-{attempt}", "payee": "member-0", "amount_minor": "900"}, "20s"
            )
            require_value(original.status == 201, "the original is saved")
            key = {"payer": "member-1", "sequence": original.body["sequence"]}
            require_value(
                wait_until(
                    lambda: nodes[0].call_api("GET", f"/v1/receipts/member-1/{key['sequence']}").status == 200, 30
                ),
                "it arrives",
            )
            time.sleep(1)
            for node in nodes:
                node.kill()
            for node in nodes if not is_control else []:
                cluster.require_command(
                    "restore", "--config", node.config_file, "--backup-directory", backup_directory, "--replace"
                )
            for node in nodes:
                node.start()
            refund = {"id": f"refund-{attempt}", "payee": "member-1", "amount_minor": "900", "refund_of": key}
            with concurrent.futures.ThreadPoolExecutor(CONNECTION_COUNT) as pool:
                responses = list(
                    pool.map(lambda index: submit_until_answered(nodes[index % 2], refund), range(CONNECTION_COUNT))
                )
            print(
                f"attempt {attempt + 1}:",
                dict(collections.Counter(it.body.get("code") or it.body["status"] for it in responses)),
            )
            if rejection := next((it for it in responses if it.status >= 400), None):
                return f"a valid refund gets {rejection.status} {rejection.body['code']}, not retryable: {rejection.body['detail']}"
            require_value(wait_until(lambda: all(node.is_ready() for node in nodes), 60), "the member recovers")


run_reproduction(reproduce_bug)
