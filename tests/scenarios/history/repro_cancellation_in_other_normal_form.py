"""An id names one payment in any Unicode normal form, and 404 from a cancellation means that it is never paid.

Member 0 pays an id in NFC and is restored from an earlier backup while the payee is offline. A client cancels the id in NFD, and
repeats that after each 503 until the payee has returned the id.

--control cancels the id in NFC.
"""

import sys
import unicodedata
import urllib.parse

sys.dont_write_bytecode = True
from support.fault_cluster import (
    Cluster,
    create_backup,
    kill_member,
    require_value,
    restore_node,
    run_reproduction,
    start_member,
    submit_saved_payment,
    wait_until,
)

PAID_ID = "M\u00fcller-1001"


def reproduce_fault():
    cancelled_id = PAID_ID if "--control" in sys.argv else unicodedata.normalize("NFD", PAID_ID)
    with Cluster(member_count=7, options=["--block-interval", "500ms"]).disable_receipt_backup() as cluster:
        cluster.expects_lost_ids = True
        node = cluster.members[0][0]

        def cancel_payment():
            return node.call_api("POST", f"/v1/payments/{urllib.parse.quote(cancelled_id)}/cancel").status

        backup_directory = create_backup(cluster, node)
        submit_saved_payment(node, PAID_ID, "member-2", 700)
        require_value(cancel_payment() == 409, "before the rollback, the cancellation gets 409")
        require_value(wait_until(cluster.members[2][0].read_feed, 10), "the payee has the payment")
        kill_member(cluster, 2)
        kill_member(cluster, 0)
        for other in cluster.members[0]:
            restore_node(cluster, other, backup_directory)
        start_member(cluster, 0)
        require_value(cancel_payment() == 503, "while the id is forgotten, the cancellation gets 503")
        start_member(cluster, 2)
        require_value(wait_until(lambda: cancel_payment() not in (0, 503), 30), "the payee returns the id")
        http_status, retry = cancel_payment(), node.submit_payment(cancelled_id, "member-2", 700).body.get("status")
        description = (
            f"the cancellation of a paid id gets {http_status}, and its repeated submission has status {retry!r}"
        )
        print(description)
        return description if http_status != 409 or retry not in ("saved", "settled") else None


run_reproduction(reproduce_fault)
