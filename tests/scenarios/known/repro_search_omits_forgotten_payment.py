"""After a restore, a search by invoice succeeds and omits a saved payment while its payee is down.

`--control` keeps the payee running.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster(member_count=7).disable_receipt_backup() as cluster:
        cluster.expects_lost_ids = True
        node, payee = cluster.nodes[:2]
        backup_directory = create_backup(cluster, node)
        submit_saved_payment(node, "paid", "member-1", 700, invoice="INV-88")
        require_value(wait_until(lambda: "paid" in list_received_ids(payee), 10), "the payee receives the payment")
        if not IS_CONTROL:
            payee.kill()
        restore_member(cluster, 0, backup_directory)
        time.sleep(5)
        responses = {
            query: node.call_api("GET", f"/v1/payments?{query}", timeout=10)
            for query in ("id=paid", "invoice=INV-88", "direction=outgoing")
        }
        for query, response in responses.items():
            print_log(query, response.status, response.raw[:120])
        wrong_queries = [
            query for query, response in responses.items() if response.status == 200 and not any(response.body.values())
        ]
        if wrong_queries:
            return f"the searches {wrong_queries} get 200 with no payment and no sign that the result is incomplete"


run_reproduction(reproduce_bug)
