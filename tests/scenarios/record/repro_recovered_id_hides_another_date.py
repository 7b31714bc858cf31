# fixed:
# fixed: --early
# open: --past
"""After a loss of disks, a paid id that is submitted again with another `process_after` must not be reported as saved.

The new date is in a month, or with --past it has passed too. With --early, the submission precedes the recovery of the id.
An unchanged repeat must still return the payment.
"""

import sys
import time

from record_cluster import Cluster, require_value, run_reproduction, wait_until


def create_payment(day_offset):
    due_text = time.strftime("%Y-%m-%dT00:00:00Z", time.gmtime(START_TIME + day_offset * 86400))
    return {"id": "rent", "payee": "member-1", "amount_minor": "500", "process_after": due_text}


def submit_payment(node, payment, query=""):
    def try_submission():
        response = node.call_api("POST", "/v1/payments" + query, payment)
        return None if response.status in (0, 503) else response

    return require_value(wait_until(try_submission, 60), "the submission has a definite answer")


def reproduce_bug(_is_control):
    options, settings = ["--block-interval", "500ms"], "receipt_backup_count = 0\n"
    with Cluster([10**6] * 7, [1] * 7, options, has_proxies=False, settings=settings) as cluster:
        [node], [payee_node] = cluster.members[:2]
        original, repeat = create_payment(-30), create_payment(-2 if "--past" in sys.argv else 30)
        require_value(wait_until(lambda: submit_payment(node, original, "?wait=9s").status == 201, 60), "it is saved")
        require_value(
            wait_until(lambda: "rent" in str(payee_node.call_api("GET", "/v1/events").body), 30), "it arrives"
        )
        node.replace_disk()
        payee_node.kill()
        node.start()
        if "--early" in sys.argv:
            require_value(submit_payment(node, repeat).status == 202, "the repeat is queued")
        payee_node.start()
        is_recovered = lambda: node.call_api("GET", "/v1/payments/rent").body.get("status") in ("saved", "settled")
        require_value(wait_until(is_recovered, 60), "the id is recovered")
        if (response := submit_payment(node, original)).status != 201:
            return f"the unchanged repeat got {response.status}"
        if (response := submit_payment(node, repeat)).status != 409:
            return f"the id with another process_after got {response.status} with the status {response.body['status']}"
        if "--early" in sys.argv and "payment.refused" not in str(node.call_api("GET", "/v1/events").body):
            return "the queued payment with another process_after was dropped without an event"


START_TIME = time.time()
run_reproduction(reproduce_bug)
