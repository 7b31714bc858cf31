"""After a restore, a payment that was refunded in full is refunded again.

The second refund gets 503 while the member recovers its forgotten payments, and the client repeats it. A repeat that arrives
after the leader has recorded the first refund, and before it has committed that, is accepted. The script repeats the request
from several connections, and tries up to six restores. `--control` restarts the nodes with their own disks instead.
"""

import collections
import concurrent.futures
import time

from record_cluster import Cluster, require_value, run_reproduction, wait_until

AMOUNT, CONNECTION_COUNT, RESTORE_COUNT = 90000, 8, 6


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
            original = submit_until_answered(
                customer, {"id": f"order-{attempt}", "payee": "member-0", "amount_minor": str(AMOUNT)}, "20s"
            )
            require_value(original.status == 201, "the original is saved")
            key = {"payer": "member-1", "sequence": original.body["sequence"]}
            refund = {"payee": "member-1", "amount_minor": str(AMOUNT), "refund_of": key}
            require_value(
                wait_until(
                    lambda: nodes[0].call_api("GET", f"/v1/receipts/member-1/{key['sequence']}").status == 200, 30
                ),
                "it arrives",
            )
            backup_directory = cluster.root_directory / f"backup-{attempt}"
            cluster.require_command("backup", "--config", nodes[0].config_file, "--output-directory", backup_directory)
            require_value(
                submit_until_answered(nodes[0], refund | {"id": f"first-{attempt}"}, "20s").status == 201,
                "the first refund is saved",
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
            second = refund | {"id": f"second-{attempt}"}
            with concurrent.futures.ThreadPoolExecutor(CONNECTION_COUNT) as pool:
                responses = list(
                    pool.map(lambda index: submit_until_answered(nodes[index % 2], second), range(CONNECTION_COUNT))
                )
            print(
                f"attempt {attempt + 1}:",
                dict(collections.Counter(it.body.get("code") or it.body["status"] for it in responses)),
            )
            require_value(wait_until(lambda: all(node.is_ready() for node in nodes), 60), "the member recovers")
            if any(response.status < 300 for response in responses):
                submit_until_answered(nodes[0], second, "20s")
            time.sleep(1)
            events = require_value(customer.read_feed(), "the customer's feed is readable")
            refunds = [
                it["data"] for it in events if it["type"] == "payment.received" and it["data"].get("refund_of") == key
            ]
            if (total := sum(int(it["amount_minor"]) for it in refunds)) > AMOUNT:
                return (
                    f"a payment of {AMOUNT} has refunds of {total} in the payee's feed: {[it['id'] for it in refunds]}"
                )


run_reproduction(reproduce_bug)
