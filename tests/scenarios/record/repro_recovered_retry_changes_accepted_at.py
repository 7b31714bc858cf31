# fixed:
"""A payment keeps its `accepted_at`. After a loss of all disks, that of a retry changes when the payee returns the receipt.

The payer loses its disk while the payee, which has the only copy of the id, is down. The client retries, and the payee returns.
With --control, the client retries only after the recovery.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster(member_count=7).disable_receipt_backup() as cluster:
        payer, payee = cluster.members[0][0], cluster.members[1][0]
        submit_saved_payment(payer, "invoice", "member-1", 5)
        require_value(wait_until(lambda: "invoice" in list_received_ids(payee), 30), "the payee has the id")
        payee.kill()
        payer.replace_disk()
        payer.start()
        if IS_CONTROL:
            payee.start()
            require_value(wait_until(lambda: get_payment(payer, "invoice").get("sequence"), 60), "the id is recovered")

        def retry_payment():
            view = payer.submit_payment("invoice", "member-1", 5).body
            return (IS_CONTROL and view.get("sequence") or view.get("waiting_on") == "recovery") and view

        retry = require_value(wait_until(retry_payment, 60), "the retry is answered")
        payee.start()
        recovered = wait_until(lambda: (view := get_payment(payer, "invoice")).get("sequence") and view, 60)
        require_value(recovered, "the payee returns the receipt")
        print(retry, recovered, sep="\n")
        if recovered["accepted_at"] != retry["accepted_at"]:
            return f"accepted_at changes from {retry['accepted_at']} to {recovered['accepted_at']}"


run_reproduction(reproduce_bug)
