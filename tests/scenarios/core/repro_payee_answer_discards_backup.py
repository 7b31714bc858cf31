# fixed:
"""The ids of saved payments are lost for good if their payee answers before the members that hold their backup.

The payee is offline while it is paid. The payer loses its disk and stays down for a minute, in which the payee returns
and reports the money without ids. The three successors that hold the backup are paused for 5 s while the payer starts.
With 13 members, that is within f even if the payer counts too.
internals/recovery.md promises that only "ids that are in no such copy and at no payee are lost".

--control  Pauses no successor.
"""

import time

from support.cluster import require_value, wait_until
from support.prelude import IS_CONTROL, create_cluster, get_member_status, list_events, run_reproduction
from support.steps import submit_saved_payment

PAYEE_INDEX = 12
PAUSE_SECONDS = 5


def reproduce_bug():
    with create_cluster(member_count=13) as cluster:
        payer, payee = cluster.nodes[0], cluster.nodes[PAYEE_INDEX]
        paused_nodes = [] if IS_CONTROL else cluster.nodes[1:4]
        payee_name = f"member-{PAYEE_INDEX}"
        payee.kill()
        is_payee_absent = lambda: get_member_status(payer).get("absent_members") == [payee_name]
        require_value(wait_until(is_payee_absent, 20), "the payer notices that the payee is offline")
        payment_ids = [f"invoice-{index}" for index in range(5)]
        for payment_id in payment_ids:
            submit_saved_payment(payer, payment_id, payee_name, 100)
        time.sleep(3)

        payer.replace_disk()
        payee.start()
        require_value(wait_until(payee.is_ready, 30), "the payee is ready")
        has_reported = lambda: list_events(payee, "payment.missing_range") or list_events(payee, "payment.received")
        require_value(wait_until(has_reported, 90, 0.5), "the payee reports the money without details within 90 s")
        time.sleep(2)
        for node in paused_nodes:
            node.pause()
        payer.start()
        time.sleep(PAUSE_SECONDS)
        for node in paused_nodes:
            node.resume()
        require_value(wait_until(lambda: get_member_status(payer).get("accepting"), 60), "the payer recovers")

        list_detailed_ids = lambda: sorted(payment["id"] for payment in list_events(payee, "payment.details_received"))
        if not wait_until(lambda: list_detailed_ids() == payment_ids, 45, 0.5):
            ranges = [item["amount_minor"] for item in list_events(payer, "payment.unrecovered_range")]
            return (
                f"the payee has {len(list_detailed_ids())} of {len(payment_ids)} ids; the payer reports unrecovered "
                f"ranges of {ranges}, and waits on {payer.get_status().get('waiting_on')}"
            )


run_reproduction(reproduce_bug)
