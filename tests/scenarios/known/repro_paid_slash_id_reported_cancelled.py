"""After the loss of every disk, a retry of the paid id `INV-7/` is reported as cancelled, because `INV-7` was.

The payee is down during the recovery. `--control` cancels an unrelated id.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster(member_count=7) as cluster:
        node, payee = cluster.nodes[:2]
        submit_payment = lambda wait: node.submit_payment("INV-7/", "member-1", 7, wait=wait).body.get("status")
        require_value(submit_payment(10) in PAID_STATUSES, "the payment is saved")
        cancelled_id = "other" if IS_CONTROL else "INV-7"
        node.submit_payment(cancelled_id, "member-1", 7, process_after=format_time(time.time() + 3600))
        require_value(cancel_payment(node, cancelled_id).status == 200, "the duplicate is cancelled")
        for index in range(5):
            submit_saved_payment(node, f"later-{index}", "member-2", 1)
        payee.kill()
        node.replace_disk()
        node.start()
        get_retry_status = lambda: isinstance(result := submit_payment(1), str) and result
        status = require_value(wait_until(get_retry_status, 40), "the retry is answered")
        print_log("after the retry:", get_payment(node, "INV-7%2F"))
        payee.start()
        is_recovered = wait_until(lambda: submit_payment(0) in PAID_STATUSES, 8, 0.5)
        if status == "cancelled" or not is_recovered:
            return f"the paid id is {status}, and {submit_payment(0)} after the payee's restart"


run_reproduction(reproduce_bug)
