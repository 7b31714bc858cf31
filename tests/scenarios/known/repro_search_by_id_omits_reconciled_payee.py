"""A payer lost its disk, its payee is offline, and the operator has reconciled that payee. A search that names the payee must get 503.

With `id` as a further filter, it gets an empty page for a saved payment. `--control` filters by `invoice` instead.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster(member_count=7).disable_receipt_backup() as cluster:
        cluster.expects_lost_ids = True
        payer, payee = cluster.nodes[:2]
        submit_saved_payment(payer, "paid", "member-1", 700, invoice="paid")
        payee.kill()
        payer.replace_disk()
        start_member(cluster, 0)
        require_value(payer.call_api("POST", "/v1/unrecovered/member-1/reconcile").status == 202, "reconcile gets 202")
        response = payer.call_api("GET", f"/v1/payments?counterparty=member-1&{'invoice' if IS_CONTROL else 'id'}=paid")
        if response.status == 200 and not response.body["data"]:
            return "a search that names the unanswered payee omits a saved payment"


run_reproduction(reproduce_bug)
