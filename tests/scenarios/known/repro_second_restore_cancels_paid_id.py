"""After a second restore, a cancellation gets 200 for an id that is paid.

Member 0 pays an id to member 1, and is restored from an older backup while member 1 is down. A client
submits the id again with another payee, and that payment is held. The member is then restored from a new backup.
`--expire` lets the held payment expire instead of cancelling it.
`--control` restarts the member instead of the second restore.
"""

import sys

sys.dont_write_bytecode = True
from support.prelude import *


def reproduce_bug():
    with create_cluster(member_count=7).disable_receipt_backup() as cluster:
        cluster.expects_lost_ids = True
        node, payee = cluster.nodes[:2]
        first_backup = create_backup(cluster, node)
        submit_saved_payment(node, "invoice-1", "member-1", 700)
        require_value(wait_until(lambda: "invoice-1" in list_received_ids(payee), 10), "the payee has the payment")
        payee.kill()
        restore_member(cluster, 0, first_backup)
        fields = {"expires_at": format_time(time.time() + 15)} if "--expire" in sys.argv else {}
        response = node.submit_payment("invoice-1", "member-2", 700, **fields)
        require_value(response.body.get("waiting_on") == "confirmation", f"the payment is held, got {response.body}")
        second_backup = create_backup(cluster, node)
        node.kill()
        start_member(cluster, 0) if IS_CONTROL else restore_member(cluster, 0, second_backup)
        if fields:
            require_value(
                wait_until(lambda: node.get_payment_status("invoice-1") in ("expired", "refused"), 30),
                "the payment fails",
            )
        else:
            print_log("cancellation:", cancel_payment(node, "invoice-1").status)
        failed = get_payment(node, "invoice-1")
        print_log("status:", failed.get("status"), failed.get("refusal_reason"))
        payee.start()
        require_value(
            wait_until(lambda: node.get_payment_status("invoice-1") in PAID_STATUSES, 30),
            "the id returns from its payee",
        )
        if failed.get("status") in ("cancelled", "expired"):
            return f"a paid id had the status {failed['status']}, which means never paid, and then the status saved"


run_reproduction(reproduce_bug)
