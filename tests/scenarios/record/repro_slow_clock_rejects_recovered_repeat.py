# fixed:
# fixed: --ledger-down
"""An unchanged repeat of a recovered payment never gets 409, even if the recovering node's clock is slow.

A payment whose `process_after` was an hour ago is saved. Its payer loses its disk, and starts with a clock that is two
days slow, which is one wrong clock of at most f. With --control, the clock is right.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.nodes[0]
        payment = {"id": "rent", "payee": "member-1", "amount_minor": "500"}
        payment["process_after"] = format_time(time.time() - 3600)
        submit_payment = lambda: node.call_api("POST", "/v1/payments?wait=9s", payment, 15)
        require_value(wait_until(lambda: submit_payment().status == 201, 60), "the payment is saved")
        require_value(wait_until(lambda: "rent" in list_received_ids(cluster.nodes[1]), 30), "the payment arrives")
        node.replace_disk()
        if "--ledger-down" in sys.argv:
            cluster.ledger.kill()
        start_with_faketime(cluster, node, "+0" if IS_CONTROL else "-2d")
        require_value(wait_until(lambda: node.get_payment_status("rent") in PAID_STATUSES, 90), "the id is recovered")
        print(get_payment(node, "rent"))
        response = wait_until(lambda: (it := submit_payment()).status not in (0, 503) and it, 60)
        require_value(response, "the repeat has a definite answer")
        return response.status != 201 and f"the unchanged repeat got {response.status}: {response.body}"


run_reproduction(reproduce_bug)
