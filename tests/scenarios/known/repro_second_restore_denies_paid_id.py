"""After a second restore, an id that was paid is answered `cancelled` or `expired`, which mean "never paid".

Member 0 pays `invoice` to member 1, which goes offline, and is restored from an older backup. A client reuses the id for
member 2, and the payment is held. The member is backed up and restored again. The client then cancels the id.
`--expire` lets it expire instead. `--control` replaces the second restore with a restart.
"""

from support.operator_commands import *


def reproduce_bug():
    with create_cluster(member_count=7).disable_receipt_backup() as cluster:
        cluster.expects_lost_ids = True
        payer, payee = cluster.members[0][0], cluster.members[1][0]
        first_backup = create_backup(cluster, payer)
        submit_saved_payment(payer, "invoice", "member-1", 500)
        require_value(wait_until(lambda: "invoice" in list_received_ids(payee), 10), "member 1 receives the payment")
        payee.kill()
        restore_member(cluster, 0, first_backup)
        fields = {"expires_at": format_time(time.time() + 12)} if "--expire" in sys.argv else {}
        held = payer.submit_payment("invoice", "member-2", 500, **fields).body
        require_value(held.get("waiting_on") == "confirmation", f"the reused id is held, got {held}")
        second_backup = create_backup(cluster, payer)
        if IS_CONTROL:
            kill_member(cluster, 0)
            start_member(cluster, 0)
        else:
            restore_member(cluster, 0, second_backup)
        if not fields:
            cancel_payment(payer, "invoice")
        require_value(
            wait_until(lambda: payer.get_payment_status("invoice") in ("cancelled", "expired", "refused"), 30),
            "the payment fails",
        )
        answer = get_payment(payer, "invoice")
        start_member(cluster, 1)
        wait_until(lambda: payer.get_payment_status("invoice") in PAID_STATUSES, 10)
        if answer["status"] != "refused":
            return f"the paid id is {answer['status']}; after its payee returns it is {payer.get_payment_status('invoice')}"


run_reproduction(reproduce_bug)
